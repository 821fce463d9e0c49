"""What a prestart and a reload save, on a real local cluster with a full, throttled disk.

    python -m bench.servers.running prestart [--size 1GB] [--rate 125MB/s] [--runs 3]
    python -m tests.support.vllm.install && python -m bench.servers.running vllm [--rate 25MB/s] [--runs 3]

`prestart` times cold starts of a stand-in whose start-up sleeps for as long as the fetch should take, and
which maps its files. `vllm` times a compiled vLLM to its first token: a new release by a restart, with and
without prestart and an inherited cache, and by a reload.
"""

import argparse
import os
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import tomli_w

from tests.support.clusters.local import eventually
from tests.support.servers import engine
from tests.support.vllm import on_cpu
from weightline.client import Client, State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.records.units import parse_bytes, parse_rate
from weightline.records.views import StartView

PATIENCE_S = 1200
HELD = 4
"""How many versions a disk has room for."""


@contextmanager
def full_machine(folder: Path, runtimes: dict, size: int, rate: float) -> Iterator[Client]:
    (file := folder / "etc/runtimes.toml").parent.mkdir()
    file.write_text(tomli_w.dumps({"runtimes": runtimes}))
    rates = dict.fromkeys(("link_bytes_per_s", "disk_bytes_per_s"), round(rate))
    cluster = LocalCluster(folder / "lab")
    cluster.up(machines=1, gpus=2, disk_bytes=round((HELD + 0.7) * size), runtimes=str(file), **rates)
    try:
        with cluster.client() as client:
            for number in range(HELD):
                timed_start(client, publish_random(client, f"filler{number}:1", folder, size), "pin")
            yield client
    finally:
        cluster.down()


def publish_random(client: Client, version: str, folder: Path, size: int) -> str:
    with (file := folder / "weights").open("wb") as weights:
        for _ in range(100):
            weights.write(os.urandom(size // 100))
    client.publish(version, file, warm=0)
    file.unlink()
    return version


def timed_start(
    client: Client, version: str, runtime: str, use: Callable[[StartView], object] = lambda _: None
) -> float:
    began = time.perf_counter()
    (start,) = client.wait(client.start(version, runtime=runtime), PATIENCE_S)
    if start.state is not State.RUNNING:
        raise RuntimeError(start.reason, client.logs(start.id).text)
    use(start)
    took_s = time.perf_counter() - began
    client.stop(start.id)
    eventually(lambda: client.get_start(start.id).state is State.STOPPED, 120)
    return took_s


def prestart(folder: Path, options: argparse.Namespace) -> None:
    plain = engine.runtime(folder / "engine", ready={"http": "/health"})
    plain["command"] = [
        "sh",
        "-c",
        f'sleep {options.size / options.rate}; exec "$@"',
        "sh",
        *plain["command"],
    ]
    runtimes = {"plain": plain, "prestarted": plain | {"prestart": True}}
    with full_machine(folder, runtimes, options.size, options.rate) as client:
        for run in range(options.runs):
            for runtime in runtimes:
                version = publish_random(client, f"{runtime}{run}:1", folder, options.size)
                time.sleep(options.quiet)
                starts: list[StartView] = []
                took_s = timed_start(client, version, runtime, starts.append)
                fetch_s = starts[0].placed_at - starts[0].created_at
                start_up_s = timed_start(client, version, "plain")
                print(
                    f"{runtime}: {took_s:.2f} s, or {took_s / max(fetch_s, start_up_s):.3f} of the longer of",
                    f"its fetch ({fetch_s:.2f} s) and a warm start ({start_up_s:.2f} s)",
                    flush=True,
                )


def vllm(folder: Path, options: argparse.Namespace) -> None:
    def first_token(start: StartView) -> None:
        on_cpu.complete(start.endpoint, start.version, 1)

    def release(is_fetched: bool) -> str:
        version = f"smol:{(seed := next(seeds))}"
        client.publish(version, on_cpu.make_release(folder / "release", seed), warm=0)
        shutil.rmtree(folder / "release")
        if is_fetched:
            say("fetch alone", timed_start(client, version, "pin"))
        return version

    def say(what: str, took_s: float) -> None:
        print(f"{what}: {took_s:.2f} s", flush=True)

    runtimes = {name: on_cpu.runtime(name=name, threads=2) for name in ("vllm", "vllm-live")}
    runtimes["vllm-live"]["params"]["lora"] = "no-enable"
    seeds, size = iter(range(1000)), (on_cpu.small_model() / "model.safetensors").stat().st_size
    with full_machine(folder, runtimes, size, options.rate) as client:
        say(
            "vllm-live, first of all", timed_start(client, version := release(True), "vllm-live", first_token)
        )
        asked = client.scale("chat", version, 1, runtime="vllm-live", drain_s=0, max_unavailable=1)
        client.wait_for_deployment(asked, PATIENCE_S)
        first_token(client.endpoints("chat")[0])
        for _ in range(options.runs):
            version, began = release(True), time.perf_counter()
            client.update_deployment("chat", version=version, reload=True)
            while not (serving := [each for each in client.endpoints("chat") if each.version == version]):
                time.sleep(0.01)
            first_token(serving[0])
            say("vllm-live, reload", time.perf_counter() - began)
        client.delete_deployment("chat")
        for _ in range(options.runs):
            say("vllm-live, restart", timed_start(client, version := release(True), "vllm-live", first_token))
            say("vllm-live, restart and fetch", timed_start(client, release(False), "vllm-live", first_token))
            say("vllm, restart", timed_start(client, version, "vllm", first_token))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=["prestart", "vllm"])
    parser.add_argument("--size", type=parse_bytes, default="1GB")
    parser.add_argument("--rate", type=parse_rate, default="125MB/s")
    parser.add_argument(
        "--quiet", type=float, default=10, help="seconds before each start, to get room ready"
    )
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"))
    options = parser.parse_args()
    with scratch_folder(options.dir) as folder:
        (vllm if options.case == "vllm" else prestart)(folder, options)


if __name__ == "__main__":
    main()
