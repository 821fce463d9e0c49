"""The own origin takes objects for as long as its disk has room."""

import os
import subprocess
from hashlib import sha256
from pathlib import Path

import pytest

from tests.support.agent.confined import needs_root
from weightline.origin import layout
from weightline.origin.disk import ObjectFiles

NAMES = 90_000
"""More than the index of one folder holds with blocks of 1 KiB, whatever its hash's seed."""


@needs_root
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all objects lie in one folder")
def test_ext4_without_large_dir_has_room_for_every_objects_name(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    make = 'truncate -s 128M "$0"; mkfs.ext4 -q -b 1024 -O ^large_dir "$0"; mount -o loop "$0" "$1"'
    subprocess.run(["sh", "-ec", make, tmp_path / "image", disk], check=True)
    try:
        objects = ObjectFiles(disk)
        for number in range(NAMES):
            digest = sha256(b"%d" % number).hexdigest()
            copy = layout.StoredCopy(digest, layout.Kind.STORED, layout.new_id(), 4 * 10**9, 2**20, digest)
            (path := Path(objects.path(copy.key))).parent.mkdir(parents=True, exist_ok=True)
            # Links stand in for the objects, each of which would need an inode and a sync.
            (content := disk / str(number // 10_000)).touch()
            try:
                os.link(content, path)
            except OSError as error:
                room = os.statvfs(disk)
                assert room.f_bavail == 0, f"object {number}: {error.strerror}"
                raise
    finally:
        subprocess.run(["umount", "-l", disk], check=True)
        (tmp_path / "image").unlink()
