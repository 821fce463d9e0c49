"""Hashes a span of a file, in the agent, in a keeper, or in a worker process that does nothing else.

Threads trade the interpreter lock twice for each piece, and beyond about four of them that costs more than
it gains. Workers start in milliseconds because this module imports next to nothing.
"""

import marshal
import mmap
import os
import sys

from weightline.agent import kernel
from weightline.common.chunks import MAX_CHUNK_BYTES, hash_chunks

_CACHE_BYTES = 1024 * 1024

Span = tuple[str, int, int, int, bool]
"""Path, start, stop and chunk size; then whether to read the disk itself and not the page cache."""


def hash_span(span: Span, buffer: memoryview) -> bytes | int:
    """Its part of the chunk list, which is wrong if the file is short; or an error number."""
    path, start, stop, chunk_bytes, from_disk = span
    piece = buffer[: max(_CACHE_BYTES // chunk_bytes, 1) * chunk_bytes]
    hashes = []
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
        try:
            # Dropping the cache is second best: the pages that a running server has mapped stay.
            if dropping := from_disk and not kernel.bypass_cache(descriptor):
                os.posix_fadvise(descriptor, start, stop - start, os.POSIX_FADV_DONTNEED)
            if not from_disk and stop - start > _CACHE_BYTES:
                os.posix_fadvise(descriptor, start, stop - start, os.POSIX_FADV_SEQUENTIAL)
                # Read-ahead begins with small pages and grows them slowly, so a span would get little else.
                # A server then takes a quarter longer to read them, and ten times as long to map them.
                kernel.cache_huge_page(descriptor, start)
            for offset in range(start, stop, len(piece)):
                count = os.preadv(descriptor, [piece], offset)
                hashes.append(hash_chunks(piece[: min(count, stop - offset)], chunk_bytes))
            if dropping:
                os.posix_fadvise(descriptor, start, stop - start, os.POSIX_FADV_DONTNEED)
        finally:
            os.close(descriptor)
    except OSError as error:
        return error.errno or 0
    return b"".join(hashes)


def new_buffer() -> memoryview:
    return memoryview(mmap.mmap(-1, MAX_CHUNK_BYTES, mmap.MAP_PRIVATE))


def main() -> None:
    """Answers spans until the agent closes the pipe or dies."""
    buffer = new_buffer()
    try:
        while True:
            marshal.dump(hash_span(marshal.load(sys.stdin.buffer), buffer), sys.stdout.buffer)
            sys.stdout.buffer.flush()
    except (EOFError, BrokenPipeError):
        os._exit(0)
