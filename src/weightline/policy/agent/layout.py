"""Where things lie under an agent's directory, and what they cost against its cap."""

from posixpath import dirname
from typing import NamedTuple
from zlib import crc32

from msgspec import json

from weightline.records.machines import copy_folder
from weightline.records.manifests import FileEntry, Manifest

DISK_FORMAT = 1

BLOBS = "blobs"
"""Each distinct file once, by digest. One that no copy links to may be partial."""
CHUNK_LISTS = "chunks"
MANIFESTS = "manifests"
COPIES = "copies"
"""Folders of hard links to blobs. A folder's arrival here is the commit of a copy."""
STAGING = "staging"
"""Folders on their way into or out of COPIES."""
STORE_FOLDERS = (BLOBS, CHUNK_LISTS, MANIFESTS, COPIES, STAGING)
LOGS = "logs"
"""Has a budget of its own, and is no part of the store."""
SCRATCH = "scratch"
"""Always empty. Each server sees a file system of its own here, held in memory."""

BLOCK_BYTES = 4096
_FOLDERS_BYTES = 16 * BLOCK_BYTES
_HASH_BYTES = 32
_MIB = 1024 * 1024


class Budget(NamedTuple):
    """How a disk cap is shared out."""

    logs_bytes: int
    store_bytes: int
    weights_bytes: int
    """What the scheduler may book: the store, less an allowance for manifests, chunk lists and folders."""

    @classmethod
    def of_cap(cls, cap_bytes: int) -> "Budget":
        logs = min(max(cap_bytes // 128, 32 * BLOCK_BYTES), cap_bytes // 32, 2048 * _MIB)
        store = max(0, cap_bytes - logs - _FOLDERS_BYTES)
        allowance = 8 * BLOCK_BYTES + min(cap_bytes // 128, 64 * _MIB + cap_bytes // 4096)
        return cls(logs, store, max(0, store - allowance))


def blob_path(digest: str) -> str:
    return f"{BLOBS}/{digest}"


def chunk_list_path(digest: str) -> str:
    return f"{CHUNK_LISTS}/{digest}"


def manifest_path(version: str) -> str:
    return f"{MANIFESTS}/{copy_folder(version)}"


def copy_path(version: str) -> str:
    return f"{COPIES}/{copy_folder(version)}"


def staged_path(version: str) -> str:
    return f"{STAGING}/{copy_folder(version)}"


def encode_manifest(manifest: Manifest) -> bytes:
    """Under a line with its checksum: a manifest that rotted would otherwise be repaired towards."""
    text = json.encode(manifest)
    return b"%08x\n%s" % (crc32(text), text)


def decode_manifest(record: bytes) -> Manifest | None:
    checksum, _, text = record.partition(b"\n")
    return json.decode(text, type=Manifest) if checksum == b"%08x" % crc32(text) else None


def subfolders(manifest: Manifest) -> list[str]:
    """Parents first."""
    found: set[str] = set()
    for file in manifest.files:
        folder = dirname(file.path)
        while folder and folder not in found:
            found.add(folder)
            folder = dirname(folder)
    return sorted(found)


def in_blocks(size: int) -> int:
    return -(-size // BLOCK_BYTES) * BLOCK_BYTES


def chunk_list_bytes(file: FileEntry) -> int:
    return -(-file.bytes // file.chunk_bytes) * _HASH_BYTES


def file_cost(file: FileEntry) -> int:
    return in_blocks(file.bytes) + in_blocks(chunk_list_bytes(file))


def copy_cost(manifest: Manifest) -> int:
    """Beyond that of its files."""
    return in_blocks(len(encode_manifest(manifest))) + BLOCK_BYTES * (1 + len(subfolders(manifest)))
