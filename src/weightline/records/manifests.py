"""What a version's bytes are."""

import re
from collections.abc import Sequence
from itertools import pairwise

from weightline.records.base import Data
from weightline.records.limits import MAX_FILES
from weightline.records.names import check_version, shown
from weightline.records.reasons import Code, WeightlineError

MANIFEST_FORMAT = 1
MAX_FILE_BYTES = 1 << 42
MAX_PATH_BYTES = 1_024
MAX_SEGMENT_BYTES = 255
MAX_ALL_PATHS_BYTES = 2 * 1024 * 1024

_SHA256 = re.compile("[0-9a-f]{64}")
_UNPRINTABLE = re.compile("[\\x00-\\x1f\\x7f\\ud800-\\udfff]")


class FileEntry(Data):
    path: str
    bytes: int
    sha256: str
    chunk_bytes: int
    digest: str
    """BLAKE3 of the file's chunk list. Agents verify against it, so it also names the file on their disks."""


class Share(Data):
    """Files that several of a version's copies have. They flow down trees of their own, once for all."""

    name: str
    digests: tuple[str, ...]


class Hop(Data):
    """How one file is made from those of the release before. All are named by their digests."""

    target: FileEntry
    delta: str
    bases: tuple[str, ...]


class Manifest(Data):
    """A version's files, with their sizes and hashes."""

    format: int
    version: str
    files: tuple[FileEntry, ...]
    """Sorted by path."""
    folders: tuple[str, ...] = ()
    """The empty ones, sorted. They are no part of a version's identity."""
    shares: tuple[Share, ...] = ()
    """A saved version has none."""
    hops: tuple[Hop, ...] = ()
    """What these files make, if they are a delta's."""
    in_memory: bool = False
    """What they make need not be written to the disk."""

    @property
    def bytes(self) -> int:
        return sum([file.bytes for file in self.files])

    def distinct_files(self) -> dict[str, FileEntry]:
        """The files by digest, since two paths with the same content are stored and moved once."""
        return {file.digest: file for file in self.files}

    def by_tree(self) -> list["Manifest"]:
        """Its files as they are fanned out: those of no share under its own name, and then each share."""
        if not self.shares:
            return [self]
        names = {digest: share.name for share in self.shares for digest in share.digests}
        return [
            Manifest(
                self.format, name, tuple(f for f in self.files if names.get(f.digest, self.version) == name)
            )
            for name in (self.version, *(share.name for share in self.shares))
        ]

    def same_bytes(self, other: "Manifest") -> bool:
        return [(f.path, f.bytes, f.sha256) for f in self.files] == [
            (f.path, f.bytes, f.sha256) for f in other.files
        ]


def check_files(version: str, files: Sequence[tuple[str, int, str]]) -> None:
    """Refuses a list of (path, bytes, SHA-256) that cannot be a version."""
    check_version(version)
    check_paths([path for path, _, _ in files])
    sizes: dict[str, int] = {}
    for path, size, sha256 in files:
        check_size(path, size)
        if not _SHA256.fullmatch(sha256):
            raise _refusal(path, f"has the SHA-256 {shown(sha256)}; give 64 lower-case hexadecimal digits")
        if sizes.setdefault(sha256, size) != size:
            raise _refusal(path, "has the SHA-256 of another file but a different size")


def check_size(path: str, size: int) -> None:
    if not 0 <= size <= MAX_FILE_BYTES:
        raise _refusal(path, f"has {size} bytes; a file has from 0 to {MAX_FILE_BYTES}")


def check_paths(paths: Sequence[str]) -> None:
    """Refuses paths that could not all be laid out inside one folder."""
    if not paths:
        raise WeightlineError(Code.BAD_REQUEST, "a version needs at least one file")
    if len(paths) > MAX_FILES:
        raise WeightlineError(Code.TOO_LARGE, f"{len(paths)} files are more than the limit of {MAX_FILES}")
    seen: set[str] = set()
    for path in paths:
        _check_path(path)
        if path in seen:
            raise _refusal(path, "is listed twice")
        seen.add(path)
    if sum(len(path.encode()) for path in paths) > MAX_ALL_PATHS_BYTES:
        raise WeightlineError(Code.TOO_LARGE, f"the paths together exceed {MAX_ALL_PATHS_BYTES} bytes")
    # In this order, whatever a path holds comes right after it.
    for first, second in pairwise(sorted(f"{path}/" for path in paths)):
        if second.startswith(first):
            raise _refusal(first[:-1], f"is both a file and the folder of {shown(second[:-1])}")


def check_folders(paths: Sequence[str], folders: Sequence[str]) -> None:
    """Refuses folders that would not be empty beside these files. They count against the same limits."""
    if folders:
        check_paths([*paths, *folders])


def _check_path(path: str) -> None:
    segments = path.split("/")
    if path.startswith("/"):
        raise _refusal(path, "is absolute; paths are relative to the model's folder")
    if ".." in segments:
        raise _refusal(path, "has '..'; paths stay inside the model's folder")
    if "" in segments or "." in segments:
        raise _refusal(path, "has an empty or '.' part")
    if _UNPRINTABLE.search(path):
        raise _refusal(path, "has a control character or is not UTF-8; rename or exclude the file")
    if len(path.encode()) > MAX_PATH_BYTES or any(len(s.encode()) > MAX_SEGMENT_BYTES for s in segments):
        raise _refusal(path, f"is over {MAX_PATH_BYTES} bytes, or has a part of over {MAX_SEGMENT_BYTES}")


def _refusal(path: str, problem: str) -> WeightlineError:
    return WeightlineError(Code.BAD_REQUEST, f"the path {shown(path)} {problem}")
