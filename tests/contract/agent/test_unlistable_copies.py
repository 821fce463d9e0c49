"""A copy whose folder cannot be listed costs only that copy."""

import errno
import os
from pathlib import Path

import pytest

from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk


@pytest.mark.parametrize("error", [errno.EACCES, errno.EIO])
def test_the_survey_goes_on_without_it_but_not_without_the_folder_of_all_copies(tmp_path, monkeypatch, error):
    disk, listdir, unlistable = Disk(Directory(str(tmp_path / "store"))), os.listdir, "/copies/idle@1/"
    for name in ("idle@1", "chat@1"):
        os.makedirs(disk.path(f"copies/{name}"))
        Path(disk.path(f"copies/{name}/w")).touch()

    def fail_or_list(path):
        if str(path).endswith(unlistable):
            raise OSError(error, os.strerror(error))
        return listdir(path)

    monkeypatch.setattr(os, "listdir", fail_or_list)
    assert [path for path in disk.survey(1).files if path.startswith("copies")] == ["copies/chat@1/w"]
    unlistable = "/copies/"
    with pytest.raises(OSError, match=os.strerror(error)):
        disk.survey(2)
