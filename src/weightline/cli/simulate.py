"""Generating workloads, and playing them on the simulator."""

import gc
import sys
from pathlib import Path
from typing import Annotated, Literal

from cyclopts import Parameter, validators

from weightline.cli.options import Flag, JsonOption
from weightline.cli.output import print_json, print_table
from weightline.cli.usage import UsageError
from weightline.records.units import parse_disk

_PLOT_SUFFIXES = (".png", ".svg", ".pdf")


def workload(
    name: str | None = None,
    /,
    *,
    seed: int = 0,
    machines: Annotated[int | None, Parameter(validator=validators.Number(gte=1, lte=100_000))] = None,
    days: Annotated[float | None, Parameter(validator=validators.Number(gt=0, lte=365))] = None,
    sites: Annotated[int | None, Parameter(validator=validators.Number(gte=2, lte=200))] = None,
    out: Path | None = None,
    json: JsonOption = False,
) -> None:
    """Write a workload for `bench` or `simulate`, or list the names.

    Parameters
    ----------
    name
        The workload. Without it, the names are listed.
    seed
        The same seed gives the same workload.
    machines
        Another size of fleet, with replicas or starts in proportion.
    days
        How long mixed traffic is measured for, after its warm-up.
    sites
        Another number of sites, with machines in proportion.
    out
        The file to write. Default: standard output.
    """
    import msgspec

    from weightline.lab.workloads.named import RECIPES, generate

    if name is None and json:
        print_json({"items": [{"name": key, "about": recipe.about} for key, recipe in RECIPES.items()]})
    elif name is None:
        print_table(("NAME", "WHAT"), ((key, recipe.about) for key, recipe in RECIPES.items()))
    elif out is None:
        print_json(generate(name, seed, machines, days, sites))
    else:
        out.write_bytes(msgspec.json.encode(generate(name, seed, machines, days, sites)))
        print(f"wrote {out}", file=sys.stderr)


def simulate(
    workload: Path,
    /,
    *,
    policy: Literal["weightline", "kubernetes", "serverless", "roomiest"] = "weightline",
    compare: Flag = False,
    plot: Path | None = None,
    disk: str | None = None,
    warming_writes: Annotated[float | None, Parameter(validator=validators.Number(gte=0))] = None,
    startup: Annotated[float | None, Parameter(validator=validators.Number(gte=0))] = None,
    standby: Annotated[int | None, Parameter(validator=validators.Number(gte=0))] = None,
    without: list[Literal["seconds", "value", "spares", "ahead", "standing", "reread", "demand"]]
    | None = None,
    seed: int = 0,
    json: JsonOption = False,
) -> int:
    """Play a workload in virtual time, on the real placement, eviction and warming code.

    Parameters
    ----------
    workload
        A workload file; `weightline workload` writes some.
    policy
        `kubernetes` is the baseline: ImageLocality, MostAllocated, LRU and peer fan-out.
        `serverless` is a stronger rival, which prefers a copy in memory and verifies nothing.
        `roomiest` is Weightline, but sends `anywhere` to the site with the most free GPUs.
    compare
        Run both policies. With --json, prints one object a line.
    plot
        Draw waits and bytes into this .png, .svg or .pdf file.
    disk
        Try another size of disk, such as 2TB.
    warming_writes
        Try another budget for warming, in drive writes a day.
    startup
        Try an engine that takes so many seconds to start.
    standby
        Let each version keep up to so many standbys.
    without
        Turn off one lever of the policy, to see its effect. Repeats.
    seed
        For the policy's random choices.
    """
    from concurrent.futures import ProcessPoolExecutor
    from functools import partial

    from msgspec.structs import asdict, replace

    from weightline.lab import simulator
    from weightline.lab.baseline import settings_of
    from weightline.lab.extras import require_lab_extra
    from weightline.lab.workloads.model import load
    from weightline.policy.planner import Feature

    if plot and (plot.suffix.lower() not in _PLOT_SUFFIXES or not plot.parent.is_dir()):
        raise UsageError(
            f"--plot takes a {', '.join(_PLOT_SUFFIXES)} file in a folder that exists, not {plot}",
        )
    if plot:
        require_lab_extra("matplotlib", "--plot")
    loaded = load(workload)
    tried = {
        "disk_bytes": None if disk is None else parse_disk(disk),
        "startup_s": startup,
        "standby": standby,
    }
    loaded = replace(loaded, fleet=replace(loaded.fleet, **{k: v for k, v in tried.items() if v is not None}))
    runs = [settings_of(name) for name in (("weightline", "kubernetes") if compare else (policy,))]
    runs = [replace(each, without=each.without.union(map(Feature, without or ()))) for each in runs]
    if warming_writes is not None:
        runs = [replace(each, warming_writes_per_day=warming_writes) for each in runs]
    # A large fleet is millions of objects that live to the end. Collecting would only walk them.
    gc.disable()
    run = partial(simulator.simulate, loaded, seed=seed)
    if compare:
        with ProcessPoolExecutor(2) as pool:
            results = list(pool.map(run, runs))
    else:
        results = list(map(run, runs))
    if json:
        for result in results:
            extras = {
                "drive_writes_per_day": result.drive_writes_per_day,
                "unused_copies": result.unused_copies,
                "launches": result.launches,
                "standby_gpus": result.standby_gpus,
            }
            print_json(asdict(result.summary) | extras)
    else:
        columns = [result.rows() for result in results]
        headings = ("SIMULATED", *(result.summary.policy for result in results))
        print_table(headings, ((row, *(column[row] for column in columns)) for row in columns[0]))
    if plot:
        from weightline.lab.simulator.plot import draw

        draw(results, plot)
    return int(any(result.summary.violations for result in results))
