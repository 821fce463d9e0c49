"""A client keeps a backup whatever its format, and only a controller that knows the format restores it."""

from collections.abc import AsyncIterator
from pathlib import Path

from blake3 import blake3
from msgspec import msgpack

from weightline.etcd import backup
from weightline.records.levels import LEVEL

PAIRS = [(b"key", b"value")]


async def written(path: Path, info: backup.BackupInfo) -> Path:
    async def pages() -> AsyncIterator[backup.Pairs]:
        yield PAIRS

    path.write_bytes(b"".join([block async for block in backup.write_backup(info, pages())]))
    return path


def test_one_that_was_made_for_a_client_of_0_7_0_opens(tmp_path: Path) -> None:
    info = backup.BackupInfo(4, 7, 9, 0.0)
    cover = msgpack.decode(msgpack.encode(info)) | {"format": 2, "is_cover": True}
    frames = (*map(msgpack.encode, (cover, info, PAIRS)), b"")
    body = b"weightline catalog backup\n" + b"".join(len(frame).to_bytes(4) + frame for frame in frames)
    (path := tmp_path / "backup").write_bytes(body + blake3(body).digest())
    assert backup.check_backup(path) == info and [*backup.read_backup(path)] == [PAIRS]


async def test_one_of_a_later_release_is_kept(tmp_path: Path) -> None:
    info = backup.BackupInfo(LEVEL + 1, 7, 9, 0.0)
    assert backup.check_backup(await written(tmp_path / "backup", info), any_format=True) == info
