"""A backup file: a title line, frames of MessagePack with their lengths, an empty frame, and a BLAKE3 hash.

The first frame is a `BackupInfo`. The others are lists of keys and values, as the catalog stores them.

In a backup that 0.8.0 made for an older client, a frame marked `is_cover` comes before the `BackupInfo`.
"""

import os
import stat
from collections.abc import AsyncGenerator, AsyncIterable, Iterator
from contextlib import suppress
from pathlib import Path

from blake3 import blake3
from msgspec import msgpack

from weightline.etcd import codec
from weightline.records.base import Data
from weightline.records.catalog import Record
from weightline.records.reasons import Code, WeightlineError

Pairs = list[tuple[bytes, bytes]]

_TITLE = b"weightline catalog backup\n"
_HASH_BYTES = 32


class BackupInfo(Data):
    format: int
    generation: int
    revision: int
    taken_at: float
    cluster: str = ""
    """Backups of release 0.3.0 name none."""
    serials: dict[str, str] = {}
    """Of the controllers' etcd certificates, so that one which never returns can still be revoked."""
    predecessors: frozenset[str] = frozenset()


async def write_backup(info: BackupInfo, pages: AsyncIterable[Pairs]) -> AsyncGenerator[bytes, None]:
    opening = _TITLE + _frame(msgpack.encode(info))
    hasher = blake3(opening)
    yield opening
    async for pairs in pages:
        frame = _frame(msgpack.encode(pairs))
        hasher.update(frame)
        yield frame
    yield _frame(b"") + hasher.update(_frame(b"")).digest()


def backup_target(path: Path) -> Path:
    """The file that a backup to `path` replaces, after any links. Refuses one that is not a backup."""
    target = Path(os.path.realpath(path))
    with suppress(FileNotFoundError):
        _check_is_file(path)
        # A link under /proc may lead to a file that has no name any more.
        with open(path, "rb") as file:
            if file.read(len(_TITLE)) not in (_TITLE, b"") or not target.exists():
                message = f"{path} exists and is not a backup; name another file"
                raise WeightlineError(Code.BAD_REQUEST, message)
    if not target.parent.is_dir():
        raise WeightlineError(Code.BAD_REQUEST, f"cannot write {target}; name a file in a folder that exists")
    return target


def _check_is_file(path: Path) -> None:
    if not stat.S_ISREG(path.stat().st_mode):
        raise WeightlineError(Code.BAD_REQUEST, f"{path} is a folder, a pipe or a device; name a plain file")


def check_backup(path: Path, any_format: bool = False) -> BackupInfo:
    """`any_format` is for whoever only keeps the file, or passes it on."""
    _check_is_file(path)
    with open(path, "rb") as file:
        if file.read(len(_TITLE)) != _TITLE:
            raise WeightlineError(Code.BAD_REQUEST, "this is not a file made by `weightline catalog backup`")
        hasher = blake3(_TITLE)
        left = path.stat().st_size - len(_TITLE) - _HASH_BYTES
        while left > 0 and (block := file.read(min(left, 1 << 20))):
            hasher.update(block)
            left -= len(block)
        if file.read() != hasher.digest():
            raise WeightlineError(Code.BAD_REQUEST, "the backup is cut short or damaged; use another")
    first = _take_info(_frames(path))
    if not any_format:
        codec.check_format("the backup", first, Code.BAD_REQUEST)
    return msgpack.decode(first, type=BackupInfo)


def read_backup(path: Path) -> Iterator[Pairs]:
    """The file must have passed `check_backup`."""
    frames = _frames(path)
    _take_info(frames)
    return (msgpack.decode(frame, type=Pairs) for frame in frames)


def records_in(path: Path, *kinds: type[Record]) -> Iterator[Record]:
    """The file must have passed `check_backup`."""
    for key, value in (pair for pairs in read_backup(path) for pair in pairs):
        if (kind := codec.parse_key(key)[0]) and kind in kinds:
            yield codec.decode(kind, key, value)


def _take_info(frames: Iterator[bytes]) -> bytes:
    first = next(frames)
    return next(frames) if msgpack.decode(first).get("is_cover") else first


def _frame(body: bytes) -> bytes:
    return len(body).to_bytes(4) + body


def _frames(path: Path) -> Iterator[bytes]:
    with open(path, "rb") as file:
        file.seek(len(_TITLE))
        while length := int.from_bytes(file.read(4)):
            yield file.read(length)
