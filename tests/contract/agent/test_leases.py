"""The agent's own linking keeps a stamp good; another program's write at the same moment does not."""

import os

import pytest

from weightline.agent.store.directory import Directory
from weightline.agent.store.disk import Disk
from weightline.agent.store.leases import Lease
from weightline.policy.agent.actions import DiskJob, Link


def test_linking_vouches_only_for_files_that_nobody_else_has_open_for_writing(tmp_path):
    disk = Disk(Directory(str(tmp_path)))
    for name in ("quiet", "read", "written"):
        (tmp_path / name).write_text("x")
    job = DiskJob(1, (Link("quiet", "staging/link"),), ("quiet", "read", "written", "missing"))
    with open(tmp_path / "read"), open(tmp_path / "written", "a"):
        after = disk.perform(job).after
    assert after == disk.stamps(["quiet", "read"])


@pytest.mark.parametrize("writing", [False, True])
def test_a_lease_notices_a_writer(tmp_path, writing):
    (tmp_path / "blob").touch()
    assert Lease(f"{tmp_path}/blob", writing).release()
    lease = Lease(f"{tmp_path}/blob", writing)
    with pytest.raises(BlockingIOError):
        os.open(tmp_path / "blob", os.O_WRONLY | os.O_NONBLOCK)
    assert lease.release() is None
