"""The control plane at full size: `python -m bench.control_plane.load --machines 10000 [CASE...]`."""

from collections.abc import Callable
from contextlib import nullcontext
from functools import partial

from bench.control_plane import calm, storms
from bench.control_plane.fleet import Fleet, light_fleet
from bench.control_plane.measuring import Figures, parse_options, profile, show

CASES: dict[str, Callable[[Fleet], Figures]] = {
    "balance": calm.balance,
    "idle": calm.idle,
    "warm": calm.warm,
    "burst": calm.burst,
    "steady": calm.steady,
    "lists": calm.lists,
    "cold": calm.cold,
    "largest": calm.largest,
    "throughput": calm.throughput,
    "peak": partial(calm.throughput, asked_per_s=calm.PEAK_PER_S),
    "overload": calm.overload,
    "kill": storms.failover("kill", "restart"),
    "pause": storms.failover("pause", "resume"),
    "cut": storms.failover("cut", "heal"),
    "cut-in": storms.failover("cut-in", "heal"),
    "cut-out": storms.failover("cut-out", "heal"),
    "slow": storms.slow_leader,
    "cold-cut-in": storms.cold_cut_in,
    "overload-kill": storms.overload_kill,
    "half-cut": storms.half_cut,
    "reconnect": storms.reconnect,
    "restart": storms.restart,
    "rack": storms.rack,
    "flood": storms.flood,
    "stampede": storms.stampede,
    "weeks": calm.weeks,
}


def main() -> None:
    options = parse_options(__doc__, CASES, machines=10_000, versions=20_000, controllers=5)
    cases = [(name, CASES[name]) for name in options.cases or CASES]
    with light_fleet(
        options.machines, options.versions, options.controllers, options.seed, options.logs
    ) as fleet:
        status = fleet.client.status()
        show("up", {"all_ready_after_s": round(fleet.up_s, 1), "copies": status.copies})
        for name, case in cases:
            with profile(fleet, options.profile / name) if options.profile else nullcontext():
                show(name, case(fleet))
            fleet.stop_everything()


if __name__ == "__main__":
    main()
