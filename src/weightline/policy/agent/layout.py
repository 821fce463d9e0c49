"""Where things lie under an agent's directory, and how its cap is shared out."""

from hashlib import sha256
from typing import NamedTuple
from zlib import crc32

from msgspec import json

from weightline.policy.footprint import BLOCK_BYTES
from weightline.records.machines import copy_folder
from weightline.records.manifests import Manifest
from weightline.records.names import delta_name

DISK_FORMAT = 2

COPIES = "copies"
"""A folder for each whole copy. A folder's arrival here is the commit of that copy.

Before that, a copy that may be pinned during its write-back has a symbolic link here, to its staged folder.
"""
STAGING = "staging"
"""Folders that are being filled, repaired or deleted, and what abandoned fetches left."""
MANIFESTS = "manifests"
DAMAGED = "!damaged"
"""Ends the name of a mark in MANIFESTS. No version's name has this character."""
CHUNK_LISTS = "chunks"
"""By digest, for peers to read. Small files have none."""
STORE_FOLDERS = (CHUNK_LISTS, MANIFESTS, COPIES, STAGING)
UNFINISHED_BLOBS = "format-1"
"""A folder in STAGING with the files, by digest, that format 1 was still fetching when it was migrated."""
IN_MEMORY = "weightline-copies-"
LOGS = "logs"
"""Has a budget of its own, and is no part of the store."""
POD_PINS = "pins"
"""A file for each Pod that may have copies mounted, by its UID. It is no part of the store."""

_BACKING = delta_name("~kept")
"""The store takes a backing for a delta that has every file whole, so it is never pinned or reported."""
OWN_FOLDERS = len(STORE_FOLDERS) + 3
"""With the directory itself, LOGS and POD_PINS."""
_FOLDERS_BYTES = 16 * BLOCK_BYTES
_MIB = 1024 * 1024


class DiskBudget(NamedTuple):
    """How a disk cap is shared out."""

    logs_bytes: int
    store_bytes: int
    """What the agent and the scheduler may book, counted as `footprint` counts."""

    @classmethod
    def of_cap(cls, cap_bytes: int) -> "DiskBudget":
        logs = min(max(cap_bytes // 128, 32 * BLOCK_BYTES), cap_bytes // 32, 2048 * _MIB)
        return cls(logs, max(0, cap_bytes - logs - _FOLDERS_BYTES))


def chunk_list_path(digest: str) -> str:
    return f"{CHUNK_LISTS}/{digest}"


def manifest_path(version: str) -> str:
    return f"{MANIFESTS}/{copy_folder(version)}"


def damage_mark(name: str) -> str:
    """An empty file, which says that the copy in the folder of this name has wrong bytes."""
    return f"{MANIFESTS}/{name}{DAMAGED}"


def copy_path(version: str) -> str:
    return f"{COPIES}/{copy_folder(version)}"


def version_in(folder: str) -> str:
    """The inverse of `copy_folder`."""
    return folder.replace("+", "/").replace("@", ":")


def staged_path(version: str) -> str:
    return f"{STAGING}/{copy_folder(version)}"


def backing_of(version: str) -> str:
    return version + _BACKING


def backed_by(backing: str) -> str:
    return backing.removesuffix(_BACKING)


def is_backing(name: str) -> bool:
    return name.endswith(_BACKING)


def move_of(version: str) -> str:
    """Names its move from memory among the removals. A failed one must not make any folder count as stuck."""
    return f"{copy_folder(version)}!move"


def memory_folder(root: str, memory_dir: str) -> str:
    """A copy that lives in memory has its folder in here, and a link to that in COPIES or STAGING."""
    return f"{memory_dir}/{IN_MEMORY}{sha256(root.encode(errors='replace')).hexdigest()[:16]}"


def encode_manifest(manifest: Manifest) -> bytes:
    """The first line is a checksum. Without it, a copy could be repaired to match a rotten manifest."""
    text = json.encode(manifest)
    return b"%08x\n%s" % (crc32(text), text)


def decode_manifest(record: bytes) -> Manifest | None:
    checksum, _, text = record.partition(b"\n")
    return json.decode(text, type=Manifest) if checksum == b"%08x" % crc32(text) else None
