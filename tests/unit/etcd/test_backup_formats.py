"""A client keeps a backup whatever its format, and only a controller that knows the format restores it."""

from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from msgspec import ValidationError, msgpack

from weightline.etcd import backup
from weightline.records.levels import LEAST_LEVEL, LEVEL

PAIRS = [(b"key", b"value")]


async def written(path: Path, info: backup.BackupInfo, covered: bool) -> Path:
    async def pages() -> AsyncIterator[backup.Pairs]:
        yield PAIRS

    path.write_bytes(b"".join([block async for block in backup.write_backup(info, pages(), covered)]))
    return path


async def test_one_for_an_old_client_passes_its_check_but_not_its_controllers(tmp_path: Path) -> None:
    info = backup.BackupInfo(LEVEL, 7, 9, 0.0)
    path = await written(tmp_path / "backup", info, covered=True)
    first, second, *_ = backup._frames(path)
    assert msgpack.decode(first)["format"] == LEAST_LEVEL
    with pytest.raises(ValidationError):
        msgpack.decode(second, type=backup.Pairs)
    assert backup.check_backup(path) == info and [*backup.read_backup(path)] == [PAIRS]


async def test_one_of_a_later_release_is_kept(tmp_path: Path) -> None:
    info = backup.BackupInfo(LEVEL + 1, 7, 9, 0.0)
    assert backup.check_backup(await written(tmp_path / "backup", info, False), any_format=True) == info
