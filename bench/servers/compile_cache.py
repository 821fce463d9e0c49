"""A real vLLM's start with an empty compile cache, against one with a cache that another machine built.

    python -m tests.support.vllm.install && python -m bench.servers.compile_cache [--runs 3]

Every start is on a machine that has never run the model, and is timed from the request to the first token, so
fetching the weights and the cache counts. The last start is on a machine that has its own cache.
"""

import argparse
import tempfile
import time
from pathlib import Path

import tomli_w

from tests.support.clusters.local import eventually
from tests.support.vllm import on_cpu
from weightline.client import Client, State
from weightline.lab.cluster import LocalCluster


def timed_start(client: Client, machine: str, **further: str) -> tuple[float, str]:
    """Returns the seconds to the first token, and the server's cache folder once it has stopped."""
    began = time.perf_counter()
    (start,) = client.wait(client.start("smol:1", runtime="vllm", machine=machine, with_versions=further))
    if start.state is not State.RUNNING:
        raise RuntimeError(client.logs(start.id).text)
    pieces = on_cpu.stream(start.endpoint, "smol", 4)
    answer = next(pieces)
    seconds = time.perf_counter() - began
    answer += "".join(pieces)
    if "Paris" not in answer:
        raise RuntimeError(f"wrong answer: {answer!r}")
    client.stop(start.id)
    eventually(lambda: client.get_start(start.id).state is State.STOPPED, 90)
    return seconds, start.cache_dir


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="compile-cache-") as name:
        runtimes = Path(name, "runtimes.toml")
        runtimes.write_text(tomli_w.dumps({"runtimes": {"vllm": on_cpu.runtime(threads=options.threads)}}))
        cluster = LocalCluster(Path(name, "cluster"))
        cluster.up(machines=2 * options.runs, controllers=1, runtimes=str(runtimes))
        try:
            with cluster.client() as client:
                client.publish("smol:1", on_cpu.small_model(), warm=0)
                for run in range(options.runs):
                    empty_s, folder = timed_start(client, f"m{2 * run}")
                    cache = client.publish(f"smol-cache:{run}", folder, warm=0, include=["*", ".*"])
                    size = f"{len(cache.files)} files, {cache.bytes / 1e6:.0f} MB"
                    print(f"empty cache {empty_s:.1f} s; it built {size}", flush=True)
                    filled_s, _ = timed_start(client, f"m{2 * run + 1}", cache=cache.version)
                    print(f"published cache {filled_s:.1f} s: {filled_s / empty_s:.2f}", flush=True)
                print(f"the machine's own cache {timed_start(client, 'm0')[0]:.1f} s")
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
