"""Times forwarded calls, merged lists, estimates and `anywhere` on a live lab, and checks the estimates."""

import argparse
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random
from statistics import fmean, median

from weightline.client import Client, State
from weightline.lab.cluster import LocalCluster
from weightline.lab.scratch import scratch_folder
from weightline.lab.workloads.summary import percentile
from weightline.records.views import StartView

GPUS, MACHINES = 8, 3
BUSY_SHARE = 0.9


def timed(what: str, call: Callable[[], object], repeats: int = 15) -> None:
    seconds = []
    for _ in range(repeats):
        began = time.monotonic()
        call()
        seconds.append(time.monotonic() - began)
    print(f"{what}: median {1000 * median(seconds):.0f} ms, longest {1000 * max(seconds):.0f} ms", flush=True)


def publish(client: Client, folder: Path, version: str, size: int) -> None:
    (folder := folder / version).mkdir(parents=True)
    (folder / "weights.bin").write_bytes(Random(version).randbytes(size))
    client.publish(version, folder, warm=0)


def stop(client: Client, starts: list[StartView]) -> None:
    with client.tracker() as tracker:
        tracker.wait(client.stop(start.id for start in starts), until=())


def calls(client: Client, folder: Path, many: int) -> None:
    publish(client, folder, "small:1", 100_000)
    far = client.at("s1")
    timed("status", client.status)
    timed("status of another site", far.status)
    timed("machines of all sites", lambda: list(client.at("all").machines()))
    timed("estimate", lambda: client.estimate("small:1", 50))
    timed("estimate anywhere", lambda: client.estimate("small:1", 50, anywhere=True))
    with client.tracker() as here, far.tracker() as there:

        def elsewhere(count: int) -> None:
            made = client.start("small:1", count, gpus=0, runtime="pin", anywhere=True, regions="s1")
            assert all(start.state is State.RUNNING for start in here.wait(made))

        timed("warm start here", lambda: here.wait(client.start("small:1", gpus=0, runtime="pin")))
        timed(
            "the same, anywhere",
            lambda: here.wait(client.start("small:1", gpus=0, runtime="pin", anywhere=True)),
        )
        timed("warm start in another site", lambda: there.wait(far.start("small:1", gpus=0, runtime="pin")))
        timed("the same, anywhere", lambda: elsewhere(1))
        timed(
            f"{many} in another site",
            lambda: there.wait(far.start("small:1", many, gpus=0, runtime="pin")),
            1,
        )
        timed("the same, anywhere", lambda: elsewhere(many), 1)
        timed("stopping those", lambda: here.wait(client.stop(version="small:1"), until=()), 1)


def traffic(client: Client, folder: Path, options: argparse.Namespace) -> None:
    """Four callers each replace one replica after another, with Zipf's popularity."""
    rng, versions = Random(options.seed), [f"model-{rank}:1" for rank in range(1, 61)]
    sizes = [int(2e6 * 8 ** rng.random()) for _ in versions]
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(partial(publish, client, folder), versions, sizes))
    each_holds = int(BUSY_SHARE * options.sites * MACHINES * GPUS / 4)

    def keep_replacing(caller: int) -> list[tuple[float, float | None]]:
        rng, held, results = Random(f"{options.seed} {caller}"), list[tuple[Client, StartView]](), []
        for version in rng.choices(versions, [1 / rank for rank in range(1, 61)], k=options.starts // 4):
            if len(held) >= each_holds:
                asked, old = held.pop(rng.randrange(len(held)))
                stop(asked, [old])
            anywhere = options.what == "anywhere"
            asked = (
                client if anywhere else client.at(max(client.sites(), key=lambda s: s.free_gpus or 0).name)
            )
            [estimate] = asked.estimate(version, anywhere=anywhere)
            began = time.monotonic()
            [start] = trackers[asked.site].wait(asked.start(version, anywhere=anywhere))
            results.append((time.monotonic() - began, estimate.ready_in_s if start.running_at else None))
            if options.verbose:
                print(version, estimate, start.site, start.source, f"{results[-1][0]:.3f}")
            held.append((asked, start))
        return results[len(results) // 3 :]

    trackers = {site: client.at(site).tracker() for site in (None, *(each.name for each in client.sites()))}
    with ThreadPoolExecutor(4) as pool:
        results = [each for part in pool.map(keep_replacing, range(4)) for each in part]
    served = [(wait_s, abs(estimate_s / wait_s - 1)) for wait_s, estimate_s in results if estimate_s]
    long = [error for wait_s, error in served if wait_s > 1]
    print(
        f"{options.what}: {len(served)} of {len(results)} ran, mean {fmean(s for s, _ in served):.3f} s; "
        f"p90 error {percentile([error for _, error in served], 0.9):.0%}, "
        f"and {percentile(long, 0.9):.0%} for the {len(long)} waits over 1 s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["calls", "anywhere", "roomiest"])
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--starts", type=int, default=280)
    parser.add_argument("--seed", type=int, default=41)
    parser.add_argument("--verbose", action="store_true", help="print each estimate and its outcome")
    options = parser.parse_args()
    with scratch_folder(Path("/dev/shm")) as folder:
        lab = LocalCluster(folder)
        rates = {"link_bytes_per_s": 25_000_000, "wan_bytes_per_s": 8_000_000, "disk_bytes": 100_000_000}
        lab.up(sites=options.sites, controllers=1, machines=MACHINES, gpus=GPUS, round_trip_s=0.08, **rates)
        with lab.client() as client:
            if options.what == "calls":
                calls(client, folder / "model", options.starts)
            else:
                traffic(client, folder / "model", options)


if __name__ == "__main__":
    main()
