"""The BLAKE3 hashes of a run of chunks, in one turn at the GIL where hashes.c can do them."""

from collections.abc import Sequence

from blake3 import blake3

from weightline.common.chunks import HASH_BYTES, Buffer
from weightline.transfer.native import Instructions, fastest, run_each


def hash_each(chunks: Sequence[Buffer], at_most: Instructions = Instructions.AVX512) -> list[bytes]:
    if len(chunks) < 2:
        return [blake3(chunk).digest() for chunk in chunks]
    jobs = [(chunk, memoryview(bytearray(HASH_BYTES))) for chunk in chunks]
    done = run_each("hash_whole_chunk", min(at_most, fastest()), jobs)
    return [
        bytes(into) if is_done else blake3(chunk).digest()
        for (chunk, into), is_done in zip(jobs, done, strict=True)
    ]
