"""Where a run keeps its data, and that it is removed."""

import tempfile
from pathlib import Path

from weightline.lab.scratch import roomy_folder, scratch_folder


def test_data_too_large_for_memory_goes_to_disk_with_a_warning():
    said = []
    assert roomy_folder(10**18, said.append) == Path(tempfile.gettempdir())
    assert len(said) == 1
    assert "share the disk" in said[0]


def test_the_folder_goes_but_not_what_it_links_to(tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (outside / "file").touch()
    with scratch_folder(tmp_path / "runs") as folder:
        (sealed := folder / "sealed").mkdir()
        (sealed / "to-folder").symlink_to(outside)
        (sealed / "to-file").symlink_to(outside / "file")
        sealed.chmod(0o500)
    assert list((tmp_path / "runs").iterdir()) == []
    assert (outside / "file").exists()
