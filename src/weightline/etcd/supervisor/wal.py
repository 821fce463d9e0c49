"""Reading how far a stopped etcd member's write-ahead log goes, and preparing it to resume or to found.

A segment is a run of frames: an 8-byte length, a protobuf record (type, running CRC-32C, data), padding.
"""

import json
import os
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from google_crc32c import extend

from weightline.etcd.codec import DamagedError

_METADATA, _ENTRY, _STATE, _CRC, _SNAPSHOT = 1, 2, 3, 4, 5
_CONF_CHANGE, _ADD_VOTER = 1, 0
TRANSACTION_FIELD, ALARM_FIELD = 6, 10
"""Of etcd's InternalRaftRequest."""
_LENGTH_BITS = (1 << 56) - 1
_NO_BYTES = memoryview(b"")
UNREADABLE_BYTES = 10 * 1024 * 1024 - 1024
"""etcd 3.4, and 3.5 before 3.5.5, write a record of 10 MiB and then refuse to read the log."""
_FIRST_BYTES = 256
_LAST_FRAMES = 4_096


@dataclass
class Tail:
    """The end of the log's intact part."""

    segment: Path
    offset: int = 0
    crc: int = 0
    member_id: int = 0
    term: int = 0
    index: int = 0
    latest_term: int = 0
    committed: int = 0
    entries: list[memoryview] = field(default_factory=list)
    """The last entries, without a gap."""

    def uncommitted(self, most_bytes: int) -> tuple[bytes, ...]:
        """The entries after `committed`, or as many of the last as fit."""
        found: list[bytes] = []
        for entry in reversed(self.entries):
            if (most_bytes := most_bytes - len(entry)) < 0 or len(found) >= self.index - self.committed:
                break
            found.append(bytes(entry))
        return tuple(reversed(found))


def read_tail(data_dir: Path) -> Tail | None:
    """Finds the end of the log, or None if there is no log. A torn or damaged record ends it."""
    segments = _segments(data_dir)
    # A segment that was only just begun has no entry of its own.
    for first in reversed(range(len(segments))):
        tail = Tail(segments[first])
        has_entry = False
        for segment in segments[first:]:
            has_entry |= _read_segment(segment, tail)
        if tail.member_id and tail.index and (has_entry or first == 0):
            return tail
    return None


def commit_tail(tail: Tail, term: int) -> None:
    """Marks the whole log committed under `term`, with its own member a voter.

    `--force-new-cluster` drops what follows the commit index on disk, which lags acknowledged writes.
    """
    context = json.dumps({"id": tail.member_id, "isPromote": True}).encode()
    promotion = _encode({2: _ADD_VOTER, 3: tail.member_id, 4: context})
    index = tail.index + 1
    entry = _encode({1: _CONF_CHANGE, 2: term, 3: index, 4: promotion})
    _append(tail, [(_ENTRY, entry), (_STATE, _encode({1: term, 2: tail.member_id, 3: index}))])


def append_entries(tail: Tail, entries: Iterable[bytes]) -> None:
    """Adds the entries that follow this log in another member's, as if their leader had sent them."""
    _append(tail, ((_ENTRY, entry) for entry in entries))


def _append(tail: Tail, records: Iterable[tuple[int, bytes]]) -> None:
    crc, frames = tail.crc, b""
    for kind, data in records:
        crc = extend(crc, data)
        frames += _frame(kind, crc, data)
    with open(tail.segment, "r+b") as file:
        file.truncate(tail.offset)
        file.seek(tail.offset)
        file.write(frames)
        file.flush()
        os.fsync(file.fileno())


def has_unreadable_record(data_dir: Path) -> bool:
    contents = (memoryview(segment.read_bytes()) for segment in _segments(data_dir))
    return any(length >= UNREADABLE_BYTES for content in contents for _, length, _ in _frames(content))


def copy_log(tail: Tail, folder: Path, keep: Callable[[int, memoryview], bool]) -> None:
    """Copies a log up to `tail`. An entry is emptied unless `keep`, given its index and data, says so."""
    old_crc = new_crc = None
    for segment in sorted(tail.segment.parent.glob("*.wal")):
        content = memoryview(segment.read_bytes())[: tail.offset if segment == tail.segment else None]
        with open(folder / segment.name, "wb") as file:
            for start, length, _ in _frames(content):
                record, blobs = decode(content[start + 8 : start + 8 + length])
                kind, data = record.get(1, 0), bytes(blobs.get(3, _NO_BYTES))
                if old_crc is None or new_crc is None:
                    old_crc = new_crc = record.get(2, 0)
                # New checksums must not hide old damage.
                if (old_crc := extend(old_crc, data)) != record.get(2, 0):
                    raise DamagedError(segment.name.encode())
                if kind == _ENTRY:
                    entry = decode(memoryview(data))[0]
                    if not keep(entry[3], request_in(memoryview(data))):
                        data = _encode({2: entry[2], 3: entry[3]})
                new_crc = extend(new_crc, data)
                file.write(_frame(kind, new_crc, data))
            file.flush()
            os.fsync(file.fileno())


def request_in(entry: memoryview) -> memoryview:
    """Empty for a change of members."""
    numbers, blobs = decode(entry)
    return _NO_BYTES if numbers.get(1) else blobs.get(4, _NO_BYTES)


def _segments(data_dir: Path) -> list[Path]:
    # A glob would take a folder that cannot be read for an empty one.
    try:
        return sorted(path for path in (data_dir / "member" / "wal").iterdir() if path.suffix == ".wal")
    except (FileNotFoundError, NotADirectoryError):
        return []


def _frame(kind: int, crc: int, data: bytes) -> bytes:
    record = _encode({1: kind, 2: crc, 3: data})
    padding = -len(record) % 8
    length = len(record) | ((0x80 | padding) << 56 if padding else 0)
    return length.to_bytes(8, "little") + record + bytes(padding)


def _read_segment(segment: Path, tail: Tail) -> bool:
    """Advances `tail`, and says whether the segment has an entry."""
    content = memoryview(segment.read_bytes())
    tail.segment, tail.offset = segment, 0
    has_entry = False
    for start, length, end in _outer_frames(content):
        try:
            record, blobs = decode(content[start + 8 : start + 8 + length])
            kind, crc, data = record[1], record.get(2, 0), blobs.get(3, _NO_BYTES)
            follows = start == tail.offset and kind != _CRC
            if follows and crc != extend(tail.crc, bytes(data)):
                break
            fields = decode(data)[0]
            if start != tail.offset or (kind == _ENTRY and fields[3] != tail.index + 1):
                tail.entries.clear()
            if kind == _ENTRY:
                tail.term, tail.index, has_entry = fields[2], fields[3], True
                tail.entries.append(data)
            elif kind == _SNAPSHOT and (fields[2], fields[1]) > (tail.term, tail.index):
                tail.term, tail.index, tail.entries = fields[2], fields[1], []
            elif kind == _STATE:
                tail.latest_term, tail.committed = fields[1], fields.get(3, 0)
            elif kind == _METADATA:
                tail.member_id = fields[1]
        except (IndexError, KeyError):
            break
        tail.offset, tail.crc = end, crc
    return has_entry


def _outer_frames(content: memoryview) -> list[tuple[int, int, int]]:
    """The start, record length and end of the first and last frames.

    Decoding a whole segment takes seconds, and etcd checks the middle itself before it uses any of it.
    """
    first: list[tuple[int, int, int]] = []
    last = deque(first, _LAST_FRAMES)
    for frame in _frames(content):
        (last if frame[0] > _FIRST_BYTES else first).append(frame)
    return [*first, *last]


def _frames(content: memoryview) -> Iterator[tuple[int, int, int]]:
    words, start = content[: len(content) // 8 * 8].cast("Q"), 0
    while start + 8 <= len(content) and (length := words[start >> 3] & _LENGTH_BITS):
        end = start + 8 + (length + 7 & ~7)
        if end > len(content):
            break
        yield start, length, end
        start = end


def decode(message: memoryview) -> tuple[dict[int, int], dict[int, memoryview]]:
    """A protobuf message's integer fields and its fields of bytes, by number."""
    numbers, blobs, at = {}, {}, 0
    while at < len(message):
        tag, at = _read_varint(message, at)
        value, at = _read_varint(message, at)
        if tag & 7:
            blobs[tag >> 3] = message[at : at + value]
            at += value
        else:
            numbers[tag >> 3] = value
    return numbers, blobs


def _read_varint(message: memoryview, at: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        value |= (message[at] & 0x7F) << shift
        at, shift = at + 1, shift + 7
        if message[at - 1] < 0x80:
            return value, at


def _encode(fields: dict[int, int | bytes]) -> bytes:
    message = b""
    for number, value in fields.items():
        if isinstance(value, int):
            message += _varint(number << 3) + _varint(value)
        else:
            message += _varint(number << 3 | 2) + _varint(len(value)) + value
    return message


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _varint(value >> 7)
