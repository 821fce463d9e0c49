"""The codec alone, on one core, beside zstd on a plane of exponents. Every round trip is checked.

    python -m bench.transfer.codec [--as bf16] FILE...

Files are read whole and cut into chunks as a fetch would cut them. `--as` first rounds a safetensors file of
F32 tensors to another type. The name `synthetic` stands for the lab's weights, and `random` for random bytes.
"""

import argparse
import json
import os
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median

import numpy as np
import zstandard

from weightline.lab.weights import convert, weights
from weightline.lab.workloads.model import Values
from weightline.transfer.codec import FloatCodec
from weightline.transfer.native import Instructions

CHUNK_BYTES = 1 << 20
MOST_BYTES = 512 << 20


def load(name: str, values: Values | None) -> bytes:
    if name == "random":
        return os.urandom(MOST_BYTES // 2)
    if name == "synthetic":
        return b"".join(weights(values or "bf16", CHUNK_BYTES, seed) for seed in range(256))
    data = Path(name).read_bytes()
    if values is None:
        return data
    begin = 8 + int.from_bytes(data[:8], "little")
    spans = [
        each["data_offsets"] for each in json.loads(data[8:begin]).values() if each.get("dtype") == "F32"
    ]
    return b"".join(
        convert(np.frombuffer(data, np.float32, (b - a) // 4, begin + a), values) for a, b in spans
    )


def rate(work: Callable[[], object], size: int) -> str:
    rates = []
    for _ in range(5):
        began = time.perf_counter()
        work()
        rates.append(size / (time.perf_counter() - began) / 1e9)
    return f"{median(rates):5.1f} ({min(rates):.1f}-{max(rates):.1f})"


def measure(label: str, codec: FloatCodec, chunks: list[memoryview]) -> None:
    room, size = memoryview(bytearray(CHUNK_BYTES)), CHUNK_BYTES * len(chunks)
    frames = [memoryview(bytearray(room[: codec.pack(chunk, room)])) for chunk in chunks]
    for chunk, frame in zip(chunks, frames, strict=True):
        if frame:
            codec.unpack(frame, room)
            if room.tobytes() != chunk.tobytes():
                raise SystemExit(f"{label} unpacked wrong bytes")
    share = sum(len(frame) or CHUNK_BYTES for frame in frames) / size
    packed = list(filter(None, frames))
    packing = rate(lambda: [codec.pack(chunk, room) for chunk in chunks], size)
    unpacking = rate(lambda: [codec.unpack(frame, room) for frame in packed], CHUNK_BYTES * len(packed))
    report(label, share, packing, unpacking)


def measure_zstd(chunks: list[memoryview]) -> None:
    """The usual way for BF16. Splitting off the exponents is not timed, which favours it."""
    # Matches gain nothing on exponents, so these settings leave little but zstd's Huffman stage.
    settings = zstandard.ZstdCompressionParameters(strategy=zstandard.STRATEGY_FAST, min_match=7, hash_log=6)
    pack = zstandard.ZstdCompressor(compression_params=settings).compress
    unpack = zstandard.ZstdDecompressor().decompress
    planes = [(np.frombuffer(chunk, np.uint16) >> 7).astype(np.uint8) for chunk in chunks]
    frames, size = list(map(pack, planes)), CHUNK_BYTES * len(chunks)
    packing = rate(lambda: [len(pack(plane)) for plane in planes], size)
    unpacking = rate(lambda: [len(unpack(frame)) for frame in frames], size)
    report("zstd on exponents", 0.5 + sum(map(len, frames)) / size, packing, unpacking)


def report(label: str, share: float, packing: str, unpacking: str) -> None:
    print(f"  {label:17} leaves {share:.3f}; GB/s from memory: pack {packing}, unpack {unpacking}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+")
    parser.add_argument("--as", dest="values", choices=["bf16", "f16", "f32", "fp8"])
    options = parser.parse_args()
    for name in options.files:
        data = memoryview(bytearray(load(name, options.values)[:MOST_BYTES]))
        chunks = [data[at - CHUNK_BYTES : at] for at in range(CHUNK_BYTES, len(data) + 1, CHUNK_BYTES)]
        print(name[-110:], options.values or "")
        for instructions in range(FloatCodec().instructions, -1, -1):
            measure(Instructions(instructions).name, FloatCodec(Instructions(instructions)), chunks)
        measure_zstd(chunks)


if __name__ == "__main__":
    main()
