"""Plays `preempting-burst` on a live cluster, and says for how much of the winners' wait their losers served.

On a small fleet that workload mostly times the ending of custody, since nearly every victim is a custodian's.
`--few-versions` fills larger disks with six versions instead. Run it from the project's root as
`python -m bench.bursts.preemption`.
"""

import argparse
import re
import time
from dataclasses import replace
from random import Random
from statistics import fmean
from unittest.mock import patch

from weightline.lab.bench.checks import Checks
from weightline.lab.bench.run import bench_new_cluster
from weightline.lab.workloads.named import RECIPES
from weightline.records.starts import PREEMPTED, State
from weightline.records.views import StartView


class Timeline:
    """When the event stream first showed each step. The cluster is local, so its clock is this one."""

    def __init__(self) -> None:
        self.latest: dict[str, StartView] = {}
        self._first_at: dict[tuple[str, State], float] = {}

    def see(self, start: StartView) -> None:
        self.latest[start.id] = start
        if start.reason and start.reason.cause == PREEMPTED:
            self._first_at.setdefault((start.id, start.state), time.time())

    def shares(self, state: State) -> list[float]:
        """For each loser, how much of its winner's wait had passed when it gave way in this state."""
        shares = []
        for loser in self.latest.values():
            if (
                loser.state is State.STOPPED
                and loser.reason
                and (at := self._first_at.get((loser.id, state)))
            ):
                winner = self.latest[re.findall(r"gives way to ([^\s,]+)", loser.reason.message)[0]]
                shares.append((at - winner.created_at) / (winner.running_at - winner.created_at))
        return shares


def run(machines: int, seed: int, few_versions: bool) -> str:
    recipe = replace(RECIPES["preempting-burst"], machines=machines)
    if few_versions:
        recipe = replace(recipe, old_versions=6, old_sizes=(0.2, 0.5), disk_size=2.0, quiet_floors=1.5)
    timeline, see_event = Timeline(), Checks.see_event
    with patch.object(
        Checks, "see_event", lambda checks, start: (timeline.see(start), see_event(checks, start))
    ):
        report = bench_new_cluster(
            recipe.generate("preempting-burst", Random(seed)), "weightline", None, False, str
        )
    summary, offered, served = report.summary, timeline.shares(State.RUNNING), timeline.shares(State.STOPPING)
    return (
        f"seed {seed}: {summary.refused + summary.failed} of {summary.starts} not ready, "
        f"{summary.violations} violations; {len(served)} losers were offered for {fmean(offered):.0%} "
        f"and served for {fmean(served):.0%} (least {min(served):.0%}); "
        f"p99 over the floor {summary.wait_p99_s / summary.floor_s:.3f}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=330)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--few-versions", action="store_true")
    options = parser.parse_args()
    for each in options.seeds:
        print(run(options.machines, each, options.few_versions), flush=True)
