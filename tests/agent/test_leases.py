"""The agent's own linking keeps a stamp good; another program's write at the same moment does not."""

import os

import pytest

from weightline.agent import directory
from weightline.agent.disk import Disk
from weightline.agent.leases import Lease
from weightline.policy.agent.actions import DiskJob, Link, Stat


def test_linking_vouches_only_for_blobs_that_nobody_else_has_open_for_writing(tmp_path):
    directory.make_folders(tmp_path)
    for name in ("quiet", "read", "written"):
        (tmp_path / "blobs" / name).write_text("x")
    names = ("quiet", "read", "written", "missing")
    job = DiskJob(1, (Stat(names), Link("blobs/quiet", "staging/link"), Stat(names)))
    with open(tmp_path / "blobs/read"), open(tmp_path / "blobs/written", "a"):
        _, after = Disk(tmp_path).perform(job).stamps
    assert after == Disk(tmp_path).stamps(["quiet", "read"])


@pytest.mark.parametrize("writing", [False, True])
def test_a_lease_notices_a_writer(tmp_path, writing):
    (tmp_path / "blob").touch()
    assert Lease(f"{tmp_path}/blob", writing).release()
    lease = Lease(f"{tmp_path}/blob", writing)
    with pytest.raises(BlockingIOError):
        os.open(tmp_path / "blob", os.O_WRONLY | os.O_NONBLOCK)
    assert lease.release() is None
