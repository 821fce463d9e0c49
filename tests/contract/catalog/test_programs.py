"""The etcd that is installed by itself, and the way to it from the one that earlier releases installed."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.catalog.replicas import Replicas, note, until
from weightline.etcd.supervisor import binary, debian
from weightline.records.reasons import WeightlineError

pytestmark = pytest.mark.skipif(
    bool(binary.named_etcd(None)) or not debian.KEYRING.exists(), reason="etcd is not installed from Debian"
)


def test_the_default_is_a_maintained_release() -> None:
    assert binary.age_notice(binary.find_etcd(None)) is None


def test_without_debians_packages_the_old_series_is_used_unless_the_disk_is_newer(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old = binary.install_old_etcd()
    (tmp_path / "weightline").mkdir()
    (tmp_path / "weightline/etcd").symlink_to(old.parents[1])
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(debian, "KEYRING", tmp_path / "absent")
    assert binary.find_etcd(None).samefile(old)
    with pytest.raises(WeightlineError, match="does not use Debian's packages"):
        binary.find_etcd(None, (3, 5))


@pytest.mark.parametrize("resumed", [True, False])
async def test_replicas_move_to_the_new_series_only_once_all_have_it(tmp_path: Path, resumed: bool) -> None:
    def series() -> set[tuple[int, ...]]:
        return {catalog.replica.disk.written_by for catalog in replicas.catalogs.values()}

    async def restart_all(name: str) -> None:
        await replicas.write(note(name))
        await replicas.resumable()
        await replicas.kill(*replicas.names)
        if not resumed:
            replicas.forbid_resuming()
        replicas.start(*replicas.names)
        await replicas.settled()

    await asyncio.to_thread(binary.find_etcd, None)
    replicas = Replicas(tmp_path, 3)
    automatic = replicas.configs["c0"]
    replicas.configs["c0"] = replace(automatic, etcd_binary=str(binary.install_old_etcd()))
    try:
        replicas.start(*replicas.names)
        await restart_all("one still lacks it")
        assert series() == {(3, 4)}
        assert "restart them one at a time" in str(replicas.catalogs["c1"].notices())

        replicas.configs["c0"] = automatic
        await restart_all("all have it")
        await until(lambda: series() == {(3, 5)})
        for name in replicas.names:
            assert await replicas.notes(name) == {"one still lacks it", "all have it"}
    finally:
        await replicas.kill(*replicas.catalogs)
