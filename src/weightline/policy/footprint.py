"""The room that a copy of a version takes on a disk. The agent and the planner both count with it."""

from collections.abc import Iterable
from itertools import pairwise, takewhile
from typing import NamedTuple

from msgspec import json

from weightline.common.chunks import HASH_BYTES
from weightline.records.manifests import FileEntry, Manifest

BLOCK_BYTES = 4096
"""The usual unit of allocation, with which the planner counts. An agent measures its own `unit`."""
SMALL_FILE_BYTES = 64 * 1024
"""A file up to this size is never shared between copies, and needs no stored chunk list."""
_RECORD_HEADER_BYTES = 9
_FOLDER_ENTRY_BYTES = 12


class Room(NamedTuple):
    """An amount of a file system. It is full when either part runs out."""

    bytes: int = 0
    inodes: int = 0

    def plus(self, other: "Room") -> "Room":
        return Room(self.bytes + other.bytes, self.inodes + other.inodes)

    def minus(self, other: "Room") -> "Room":
        return Room(self.bytes - other.bytes, self.inodes - other.inodes)

    def fits_in(self, other: "Room") -> bool:
        return self.bytes <= other.bytes and self.inodes <= other.inodes


class Footprint(NamedTuple):
    """A machine holds `own` once for each copy, and each entry of `shared` once for all its copies."""

    own: Room
    shared: dict[str, Room]
    """By digest."""

    @property
    def total(self) -> Room:
        return self.own.plus(total_of(self.shared.values()))


def footprint(manifest: Manifest, unit: int = BLOCK_BYTES) -> Footprint:
    """The room that a version needs on a disk.

    It takes time in proportion to the number of files, so keep the result.
    """
    shared = shareable_files(manifest)
    private = (file_room(file, unit) for file in manifest.files if shared.get(file.digest) is not file)
    own = overhead(manifest, unit).plus(total_of(private))
    return Footprint(own, {digest: file_room(file, unit) for digest, file in shared.items()})


def footprint_in_memory(manifest: Manifest, unit: int) -> Footprint:
    """Of a copy whose files are in memory, so that the disk has only its records."""
    lists = (Room(in_blocks(size, unit), 1) for file in manifest.files if (size := stored_list_bytes(file)))
    return Footprint(overhead(manifest, unit).plus(total_of(lists)), {})


def shareable_files(manifest: Manifest) -> dict[str, FileEntry]:
    """The files that may be hard links to another copy's, by digest. All others are private to the copy.

    A copy links to a file once at most, so no version can bring a file near the limit on links.
    """
    if refuses_links(manifest):
        return {}
    return {file.digest: file for file in reversed(manifest.files) if file.bytes > SMALL_FILE_BYTES}


def refuses_links(manifest: Manifest) -> bool:
    """ONNX does not load a file that has more than one link."""
    return any(file.path.lower().endswith(".onnx") for file in manifest.files)


def file_room(file: FileEntry, unit: int) -> Room:
    """The file and its chunk list."""
    hashes = stored_list_bytes(file)
    return Room(in_blocks(file.bytes, unit) + in_blocks(hashes, unit), 2 if hashes else 1)


def stored_list_bytes(file: FileEntry) -> int:
    """The size of the file's chunk list on the disk, or 0 if none is stored."""
    return -(-file.bytes // file.chunk_bytes) * HASH_BYTES if file.bytes > SMALL_FILE_BYTES else 0


def overhead(manifest: Manifest, unit: int = BLOCK_BYTES) -> Room:
    """The copy's folders and its record of the manifest.

    Paths may imply a million folders. One with a single entry takes one block, so only the others are listed.
    """
    paths = sorted([*(f"{folder}/" for folder in manifest.folders), *(file.path for file in manifest.files)])
    folders = 1 + sum(path.count("/") for path in paths[:1])
    branching: dict[str, int] = {}
    for last, path in pairwise(paths):
        depth = _shared_folder_length(last, path)
        parent = path[:depth]
        folders += path.count("/", depth)
        size = branching.get(parent) or 2 * _FOLDER_ENTRY_BYTES + _entry_bytes(last[depth:])
        branching[parent] = size + _entry_bytes(path[depth:])
    record = _RECORD_HEADER_BYTES + len(json.encode(manifest))
    listed = (folders - len(branching)) * unit + sum(in_blocks(size, unit) for size in branching.values())
    return Room(in_blocks(record, unit) + listed, 1 + folders)


def _shared_folder_length(one: str, other: str) -> int:
    """How many characters name the deepest folder that holds both, with its slash."""
    if other.startswith(folder := one[: one.rfind("/") + 1]):
        return len(folder)
    pairs = zip(one.split("/")[:-1], other.split("/")[:-1], strict=False)
    return sum(len(name) + 1 for name, _ in takewhile(lambda pair: pair[0] == pair[1], pairs))


def _entry_bytes(path: str) -> int:
    """What a path's first part takes in its folder. The blocks of an indexed folder may be only half full."""
    name = path.partition("/")[0]
    return 2 * (_FOLDER_ENTRY_BYTES + len(name.encode())) if name else 0


def subfolders(manifest: Manifest) -> list[str]:
    """Every folder inside a copy, parents first."""
    found: set[str] = set()
    for folder in (*manifest.folders, *(file.path.rpartition("/")[0] for file in manifest.files)):
        while folder and folder not in found:
            found.add(folder)
            folder = folder.rpartition("/")[0]
    return sorted(found)


def in_blocks(size: int, unit: int = BLOCK_BYTES) -> int:
    return -(-size // unit) * unit


def total_of(rooms: Iterable[Room]) -> Room:
    size = inodes = 0
    for room in rooms:
        size, inodes = size + room.bytes, inodes + room.inodes
    return Room(size, inodes)
