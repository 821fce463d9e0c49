"""The own origin's check that what a publisher uploads has the hashes in its key."""

import hashlib
import os
import threading
from collections.abc import Callable
from functools import cache, lru_cache

from weightline.common.chunks import chunk_bytes_for, digest_of, hash_chunks
from weightline.origin.disk import Draft, ObjectFiles
from weightline.origin.layout import Kind, Record, StoredCopy, data_key

MAX_RECORD_BYTES = 128 * 1024**2
"""The chunk list of the largest object that a bucket can have fits in this."""


def is_true(copy: StoredCopy, draft: Draft, disk: ObjectFiles) -> bool:
    """`draft` is about to get the copy's key. A link's bytes are in a bucket that the origin cannot read."""
    if copy.chunk_bytes != chunk_bytes_for(copy.bytes):
        return False
    stated = copy.bytes, copy.sha256, copy.digest
    if copy.kind is Kind.INLINE:
        return _facts_of(str(draft.path)) == stated
    if draft.path.stat().st_size > MAX_RECORD_BYTES:
        return False
    record = Record.read(copy.digest, draft.path.read_bytes())
    if record is None or (record.link is None) != (copy.kind is Kind.STORED):
        return False
    if copy.kind is Kind.LINKED:
        return True
    if not disk.has(key := data_key(copy.id)):
        return False
    turn, facts = _shared_reading(disk.path(key), os.stat(disk.path(key)).st_ctime_ns)
    with turn:
        return facts() == stated


@lru_cache(maxsize=1024)
def _shared_reading(path: str, changed_ns: int) -> "tuple[threading.Lock, Callable[[], object]]":
    """A client sends its request again while a large file is being read, and must not start it over."""
    return threading.Lock(), cache(lambda: _facts_of(path))


def _facts_of(path: str) -> tuple[int, str, str]:
    """A file's size, SHA-256 and digest."""
    sha256, chunk_list = hashlib.sha256(), bytearray()
    with open(path, "rb") as file:
        size = os.fstat(file.fileno()).st_size
        while chunk := file.read(chunk_bytes_for(size)):
            sha256.update(chunk)
            chunk_list += hash_chunks(chunk, len(chunk))
    return size, sha256.hexdigest(), digest_of(chunk_list)
