from pathlib import Path

import pytest

from weightline.etcd.supervisor.binary import age_notice, find_etcd, mismatch, reads_soundly
from weightline.records.reasons import WeightlineError


def program(folder: Path, output: str) -> Path:
    path = folder / "etcd"
    path.write_text(f"#!/bin/sh\necho '{output}'\n")
    path.chmod(0o755)
    return path


@pytest.mark.parametrize(
    ("output", "cause"),
    [("etcd Version: 3.3.25", "too old"), ("etcd Version: 3.6.9", "untested"), ("hello", "is not etcd")],
)
def test_an_unfit_program_is_refused(tmp_path: Path, output: str, cause: str) -> None:
    with pytest.raises(WeightlineError, match=cause):
        find_etcd(str(program(tmp_path, output)))


def test_an_untested_series_still_opens_the_disk_that_it_wrote(tmp_path: Path) -> None:
    path = program(tmp_path, "etcd Version: 3.6.9")
    assert find_etcd(str(path), (3, 6)) == path
    assert "not tested" in age_notice(path)


def test_a_missing_program_is_named(tmp_path: Path) -> None:
    with pytest.raises(WeightlineError, match=f"cannot run {tmp_path}/absent"):
        find_etcd(str(tmp_path / "absent"))


@pytest.mark.parametrize(("version", "aged"), [("3.4.23", True), ("3.5.16", False)])
def test_etcd_on_the_path_is_used_and_its_age_noticed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, version: str, aged: bool
) -> None:
    path = program(tmp_path, f"etcd Version: {version}")
    monkeypatch.setenv("PATH", str(tmp_path))
    assert find_etcd(None) == path
    assert (age_notice(path) is not None) == aged


def test_releases_whose_reads_can_be_stale_are_not_trusted() -> None:
    assert all(map(reads_soundly, ["3.4.16", "3.5.28", "3.6.9", "3.7.0-alpha.0"]))
    assert not any(map(reads_soundly, ["3.4.23", "3.5.1", "3.5.27", "3.6.0", "3.6.8", ""]))


@pytest.mark.parametrize(
    ("version", "fix"),
    [
        ("3.4.16", "put etcd 3.5 back"),
        ("3.5.0", None),
        ("3.6.9", None),
        ("3.7.0", "newest etcd 3.6 on every"),
    ],
)
def test_a_disk_is_opened_by_its_own_series_or_the_next(
    tmp_path: Path, version: str, fix: str | None
) -> None:
    problem = mismatch(program(tmp_path, f"etcd Version: {version}"), (3, 5))
    assert fix in problem if fix else problem is None
