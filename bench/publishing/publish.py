"""Times `Client.publish` against reading, hashing and uploading the same files, each alone and in parallel.

    python -m bench.publishing.publish [CASE...] [--bucket] [--mirror] [--repeats 3] [--at-once 1]

The three baselines use the publisher's libraries with none of its code. Each run has fresh random files in
the page cache. With --bucket they come from a local S3 server. The cluster is a local one, with its stand-in.
--at-once works on that many versions side by side, in the baselines too.
"commit" saves the same files under a second name: a part of every publish, which the ratio does not excuse.
"""

import argparse
import asyncio
import hashlib
import os
import shutil
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import uvloop
from blake3 import blake3
from obstore.store import S3Store

from bench.memory import touch_free_memory
from tests.support.origin.seaweed import s3_server
from weightline.client import Client, ClusterFile
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.origin.tasks import in_parallel
from weightline.records.views import VersionView

MIB = 1024 * 1024
PART = 8 * MIB
CASES = {  # Versions, and each one's file sizes.
    "shards": (1, [512 * MIB] * 4 + [1000, 2 * MIB]),
    "one-file": (1, [1024 * MIB]),
    "standard": (1, [32 * MIB] * 4 + [1000, 20_000]),
    "tiny-files": (1, [2000] * 5000),
    "small-versions": (200, [2 * MIB, 1000]),
}
Model = dict[Path, bytes]


def make_models(folder: Path, versions: int, sizes: list[int]) -> list[Model]:
    models = []
    for version in range(versions):
        (folder / str(version)).mkdir(parents=True)
        model = {folder / f"{version}/{n}.dat": blake3(os.urandom(16)).digest(s) for n, s in enumerate(sizes)}
        for path, content in model.items():
            path.write_bytes(content)
        models.append(model)
    os.sync()
    return models


def in_threads(work: Callable[[Path], object], paths: list[Path]) -> None:
    lanes = 8 if paths[0].stat().st_size > MIB else 1  # Threads only slow tiny files down.
    with ThreadPoolExecutor(lanes) as threads:
        list(threads.map(lambda lane: [work(path) for path in paths[lane::lanes]], range(lanes)))


def read_file(path: Path) -> None:
    with open(path, "rb", buffering=0) as file:
        while file.read(MIB):
            pass


async def read_object(store: S3Store, key: str, size: int) -> None:
    async def read_part(start: int) -> None:
        await store.get_range_async(key, start=start, end=min(size, start + PART))

    await in_parallel(read_part, range(0, size, PART), 4)


def run_once(
    client: Client, origin: S3Store, bucket: S3Store | None, models: list[Model], at_once: int
) -> dict[str, float]:
    run = os.urandom(4).hex()
    saved: dict[Path, VersionView] = {}

    def key(path: Path) -> str:
        return f"{run}/{path.parent.name}/{path.name}"

    def timed(work: Callable[[], object]) -> float:
        touch_free_memory(sum(len(data) for model in models for data in model.values()))
        began = time.perf_counter()
        work()
        return time.perf_counter() - began

    def each_model(work: Callable[[Model], object]) -> float:
        with ThreadPoolExecutor(at_once) as threads:
            return timed(lambda: list(threads.map(work, models)))

    def each_file(work: Callable[[Path, bytes], Awaitable[object]]) -> float:
        def its_files(model: Model) -> Awaitable[object]:
            return in_parallel(lambda path: work(path, model[path]), model)

        return timed(lambda: runner.run(in_parallel(its_files, models, at_once)))

    def put(store: S3Store) -> float:
        return each_file(
            lambda path, data: store.put_async(key(path), data, chunk_size=PART, max_concurrency=4)
        )

    def publish(model: Model) -> None:
        folder = next(iter(model)).parent
        source = f"s3://ready/{run}/{folder.name}" if bucket else folder
        saved[folder] = client.publish(f"{run}:{folder.name}", source, warm=0)

    def commit(model: Model) -> None:
        version = saved[next(iter(model)).parent]
        client.save_version(
            f"{version.version}-2", [(f.path, f.bytes, f.sha256) for f in version.files], warm=0
        )

    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        if bucket:
            put(bucket)
            os.sync()
            read = each_file(lambda path, data: read_object(bucket, key(path), len(data)))
        else:
            read = each_model(lambda model: in_threads(read_file, list(model)))
        return {
            "read": read,
            "hash": each_model(lambda m: in_threads(lambda path: hashlib.sha256(m[path]), list(m))),
            "upload": put(origin),
            "publish": each_model(publish),
            "commit": each_model(commit),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=", ".join(CASES))
    parser.add_argument("--bucket", action="store_true")
    parser.add_argument("--mirror", action="store_true", help="every publish also writes to a mirror")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--at-once", type=int, default=1)
    parser.add_argument("--scratch", type=Path, default=Path(tempfile.gettempdir()))
    arguments = parser.parse_args()
    with ExitStack() as stack:
        scratch = stack.enter_context(scratch_folder(arguments.scratch))
        bucket = None
        if arguments.bucket:
            (scratch / "s3").mkdir()
            server = stack.enter_context(s3_server(scratch / "s3"))
            bucket = S3Store("ready", config=server.options, client_options={"allow_http": True})
            os.environ.update(server.environment)
        cluster = LocalCluster(scratch / "cluster")
        cluster.up(machines=1, mirror=arguments.mirror)
        stack.callback(cluster.down)
        client = stack.enter_context(cluster.client())
        described = ClusterFile.load(cluster.layout.cluster_file)
        http = {"allow_http": True, "default_headers": {"authorization": f"Bearer {described.token}"}}
        origin = S3Store("weightline", endpoint=described.origin, skip_signature=True, client_options=http)
        run_once(client, origin, bucket, make_models(scratch / "warm-up", 1, [20 * MIB, 10]), 1)
        for case in arguments.cases:
            runs = []
            for _ in range(arguments.repeats):
                models = make_models(scratch / "models", *CASES[case])
                runs.append(run_once(client, origin, bucket, models, arguments.at_once))
                shutil.rmtree(scratch / "models")
            ratios = sorted(run["publish"] / max(run["read"], run["hash"], run["upload"]) for run in runs)
            medians = "  ".join(f"{k} {statistics.median(run[k] for run in runs):6.3f} s" for k in runs[0])
            spread = f"{ratios[0]:.2f}-{ratios[-1]:.2f}"
            print(f"{case:15} {medians}  ratio {statistics.median(ratios):.2f} ({spread})", flush=True)


if __name__ == "__main__":
    main()
