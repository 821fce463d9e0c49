"""Chunk lists: a file's BLAKE3 hashes, one for each chunk, end to end."""

from blake3 import blake3

HASH_BYTES = 32
MIN_CHUNK_BYTES = 64 * 1024
MAX_CHUNK_BYTES = 2 * 1024 * 1024
"""Larger chunks relay faster still, but every connection holds one in memory."""
LARGE_FILE_BYTES = 2 * 1024**3

Buffer = bytes | bytearray | memoryview


def chunk_bytes_for(file_bytes: int) -> int:
    """The chunk size for a file.

    Each hop of a tree adds the time of one chunk, so a file has hundreds. Larger files get larger chunks,
    which take fewer turns at the GIL.
    """
    largest = MAX_CHUNK_BYTES if file_bytes >= LARGE_FILE_BYTES else MAX_CHUNK_BYTES // 2
    return min(largest, max(MIN_CHUNK_BYTES, 1 << (file_bytes // 256).bit_length()))


def hash_chunks(data: Buffer, chunk_bytes: int) -> bytes:
    """The part of a chunk list that covers `data`, which must begin on a chunk boundary."""
    view = memoryview(data)
    return b"".join(blake3(view[at : at + chunk_bytes]).digest() for at in range(0, len(view), chunk_bytes))


def digest_of(chunk_list: Buffer) -> str:
    return blake3(chunk_list).hexdigest()
