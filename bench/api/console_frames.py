"""Frame times of the web console during a made-up burst: python -m bench.api.console_frames [MACHINES...]"""

import argparse
import itertools
import statistics
import tempfile
from pathlib import Path

import msgspec

from tests.support.clusters.console import browser_page, made_up_snapshot
from weightline.client import ClusterFile
from weightline.lab.cluster import LocalCluster

SECONDS = 8
RECORD_FRAMES = """seconds => new Promise((done) => {
  const times = [];
  const frame = (now) => {
    times.push(now);
    now - times[0] < seconds * 1000 ? requestAnimationFrame(frame) : done(times);
  };
  requestAnimationFrame(frame);
})"""


def measure(access: ClusterFile, machines: int) -> None:
    bodies = [msgspec.json.encode(made_up_snapshot(machines, step / 12)) for step in range(1, 13)]
    replies = itertools.cycle(bodies)
    with browser_page() as page:
        page.route("**/v1/console?*", lambda route: route.fulfill(body=next(replies)))
        page.goto(f"{access.api[0]}/#token={access.token}")
        page.wait_for_timeout(1500)
        gaps = [
            later - earlier for earlier, later in itertools.pairwise(page.evaluate(RECORD_FRAMES, SECONDS))
        ]
    print(
        f"{machines} machines: snapshot {len(bodies[0]) / 1000:.0f} kB, {len(gaps) / SECONDS:.0f} frames/s, "
        f"median {statistics.median(gaps):.1f} ms, longest {max(gaps):.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", type=int, nargs="*", default=[2000, 10000])
    fleets = parser.parse_args().machines
    with tempfile.TemporaryDirectory() as folder:
        cluster = LocalCluster(Path(folder))
        cluster.up(machines=0, controllers=1)
        try:
            for machines in fleets:
                measure(ClusterFile.load(cluster.layout.cluster_file), machines)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
