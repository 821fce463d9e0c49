"""Sizes and rates of deltas beside XOR+zstd, and what a base adds to publishing.

    python -m bench.publishing.deltas codec [OLD_FILE NEW_FILE]...
    python -m bench.publishing.deltas publish [--files 4] [--file-bytes 536870912] [--repeats 5]

`codec` works on one core, in independent chunks of 2 MiB, on generated pairs or on files of equal length.
Its rates are GB of the new file for each second of processor time, and "checked" includes BLAKE3. XOR+zstd's
size is the better of levels 1 and 3, and its rates are those of level 1.
`publish` takes turns between the three ways, each with a fresh release in the page cache.
"""

import argparse
import os
import shutil
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from ctypes import c_int64, create_string_buffer
from pathlib import Path

import numpy as np

from bench.memory import touch_free_memory
from tests.support.transfer.delta_codec import DeltaCodec
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.weights import trained, weights, with_changes
from weightline.transfer.native import Instructions, fastest, library, pointer

CHUNK = 2 << 20
DRIFTS = [("bf16", 8e-8), ("bf16", 3.3e-7), ("bf16", 1e-6), ("f16", 4e-8), ("fp8", 5e-6), ("bf16", 1e-3)]
SETTLING_S = 2.5
"""A file that was written more lately is read twice."""
Chunks = list[bytes]


def generated() -> Iterator[tuple[str, Chunks, Chunks]]:
    seeds = range(128)
    for values, drift in DRIFTS:
        old = [weights(values, CHUNK, seed) for seed in seeds]
        yield values, old, [trained(values, CHUNK, seed, drift) for seed in seeds]
    yield "new low bytes", old, [with_changes(old[seed], 0.01, seed) for seed in seeds]


def chunks_of(path: Path) -> Chunks:
    with open(path, "rb") as file:
        return list(iter(lambda: file.read(CHUNK), b""))


def hash_with(instructions: Instructions, chunk: memoryview) -> None:
    library().hash_piece(*map(c_int64, (instructions, pointer(chunk), len(chunk))), create_string_buffer(32))


def compare(name: str, old: Chunks, new: Chunks) -> None:
    import zstandard

    size, room = sum(map(len, new)), np.empty(CHUNK, np.uint8)

    def rate(work: Callable[[bytes, bytes], object], second: Chunks) -> str:
        times = []
        for _ in range(3):
            began = time.thread_time()
            list(map(work, old, second))
            times.append(time.thread_time() - began)
        return f"{size / statistics.median(times) / 1e9:5.2f}"

    def report(way: str, make: Callable, apply: Callable, instructions: Instructions) -> int:
        records = list(map(make, old, new))
        assert all(bytes(apply(*pair)) == target for *pair, target in zip(old, records, new, strict=True))
        checked = rate(lambda *pair: hash_with(instructions, apply(*pair)), records)
        print(f"  {way:9} make {rate(make, new)}  apply {rate(apply, records)}  checked {checked}")
        return sum(map(len, records))

    def xor(one: bytes, other: bytes) -> memoryview:
        return np.bitwise_xor(np.frombuffer(one, "u1"), np.frombuffer(other, "u1"), room[: len(one)]).data

    def apply(base: bytes, record: bytes) -> memoryview:
        codec.apply(base, record, into := room[: len(base)].data)
        return into

    width = 1 if "fp8" in name else 2
    changed = sum(
        np.count_nonzero(np.frombuffer(x, f"u{width}", len(x) // width)) for x in map(xor, old, new)
    )
    print(f"{name}, {changed * width / size:.2%} of {8 * width}-bit values changed")
    for instructions in map(Instructions, range(fastest(), -1, -1)):
        codec = DeltaCodec(instructions)
        ours = report(instructions.name, codec.make, apply, instructions)
    fast, tight = zstandard.ZstdCompressor(1), zstandard.ZstdCompressor(3)
    unpack = zstandard.ZstdDecompressor().decompress
    theirs = report(
        "XOR+zstd", lambda *pair: fast.compress(xor(*pair)), lambda base, x: xor(base, unpack(x)), fastest()
    )
    theirs = min(theirs, sum(len(tight.compress(x)) for x in map(xor, old, new)))
    print(f"  delta {ours / size:.3%}, XOR+zstd {theirs / size:.3%}, ratio {ours / theirs:.3f}", flush=True)


def write_release(folder: Path, files: int, file_bytes: int, drift: float) -> Path:
    def write(number: int) -> None:
        with open(folder / f"{number}.dat", "wb") as file:
            for at in range(0, file_bytes, CHUNK):
                file.write(trained("bf16", min(CHUNK, file_bytes - at), number * file_bytes + at, drift))

    folder.mkdir()
    with ThreadPoolExecutor() as threads:
        list(threads.map(write, range(files)))
    return folder


def time_publishing(given: argparse.Namespace) -> None:
    with ExitStack() as stack:
        scratch = stack.enter_context(scratch_folder(given.scratch))
        (cluster := LocalCluster(scratch / "cluster")).up(machines=1)
        stack.callback(cluster.down)
        client = stack.enter_context(cluster.client())
        client.publish("m:0", old := write_release(scratch / "old", given.files, given.file_bytes, 0), warm=0)
        ways = {"no base": {}, "--base-dir": {"base": "m:0", "base_dir": old}, "--base": {"base": "m:0"}}
        runs: dict[str, list[tuple[float, float]]] = {way: [] for way in ways}
        for number, way in enumerate([*ways] * given.repeats, 1):
            new = write_release(
                scratch / "new", given.files, given.file_bytes, given.drift * (1 + number / 500)
            )
            os.sync()
            time.sleep(SETTLING_S)
            touch_free_memory(given.files * given.file_bytes)
            began, used = time.perf_counter(), time.process_time()
            saved = client.publish(f"m:{number}", new, warm=0, **ways[way])
            runs[way].append((time.perf_counter() - began, time.process_time() - used))
            assert saved.base == ways[way].get("base")
            client.retire(saved.version)
            client.purge(saved.version)
            shutil.rmtree(new)
    print(f"the delta is {saved.delta_bytes / saved.bytes:.2%} of {saved.bytes / 1e9:.2f} GB")
    plain = statistics.median(wall for wall, _ in runs["no base"])
    for way, timed in runs.items():
        wall, cpu = map(statistics.median, zip(*timed, strict=True))
        spread = f"{min(timed)[0]:.2f}-{max(timed)[0]:.2f}"
        print(
            f"{way:11} {wall:5.2f} s ({spread}), ratio {wall / plain:.2f}; the publisher's CPU {cpu:5.2f} s"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("codec").add_argument("pairs", nargs="*", type=Path)
    publish = commands.add_parser("publish")
    publish.add_argument("--files", type=int, default=4)
    publish.add_argument("--file-bytes", type=int, default=512 << 20)
    publish.add_argument("--drift", type=float, default=3.3e-7, help="the default changes 2%% of the values")
    publish.add_argument("--repeats", type=int, default=5)
    publish.add_argument("--scratch", type=Path, default=Path(tempfile.gettempdir()))
    given = parser.parse_args()
    if given.command == "publish":
        time_publishing(given)
        return
    paths = zip(given.pairs[::2], given.pairs[1::2], strict=True)
    for pair in ((b.name, chunks_of(a), chunks_of(b)) for a, b in paths) if given.pairs else generated():
        compare(*pair)


if __name__ == "__main__":
    main()
