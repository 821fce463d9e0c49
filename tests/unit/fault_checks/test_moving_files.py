"""The faults look through an agent's folders while the agent renames them."""

from pathlib import Path

import pytest

from tests.support.faults.local import copies_with, files_under, unless_moved


def test_a_copy_is_found_in_the_middle_of_its_commit(tmp_path: Path):
    weights, link = tmp_path / "copies/m@v0/weights", tmp_path / "staging/m@v0"
    weights.parent.mkdir(parents=True)
    weights.write_bytes(b"w")
    link.parent.mkdir()
    link.symlink_to("../staging/m@v0")
    assert copies_with(tmp_path, weights.stat().st_ino) == ["m:v0"]
    assert files_under(link.parent) == []


def test_other_errors_still_end_the_run(tmp_path: Path):
    with pytest.raises(IsADirectoryError), unless_moved():
        tmp_path.read_bytes()
