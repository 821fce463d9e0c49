"""Draws simulated runs side by side."""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from statistics import fmean

from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter

from weightline.lab.simulator.run import Result

_PERIODS = 24


def draw(results: Sequence[Result], path: Path) -> None:
    figure = Figure(figsize=(14, 4.2), layout="constrained")
    tail, by_time, moved = figure.subplots(1, 3)
    figure.suptitle(f"{results[0].summary.workload} (simulated)", parse_math=False)
    for result in results:
        served = [(sample.at_s, sample.wait_s) for sample in result.samples if sample.wait_s is not None]
        begin_s, end_s = result.fetched_by_time[0][0], result.fetched_by_time[-1][0]
        period_s = (end_s - begin_s) / _PERIODS or 1.0
        unit_s, unit = (3600, "hours") if end_s - begin_s > 7200 else (1, "seconds")
        periods = defaultdict(list)
        for at_s, wait_s in served:
            periods[(at_s - begin_s) // period_s * period_s / unit_s].append(wait_s)
        waits = sorted((wait_s for _, wait_s in served), reverse=True)
        label = f"{result.summary.policy}: mean {result.summary.wait_mean_s:.3g} s"
        tail.plot(waits, [(rank + 1) / len(waits) for rank in range(len(waits))], label=label)
        by_time.plot(sorted(periods), [fmean(periods[at]) for at in sorted(periods)], marker=".")
        times, totals = zip(*result.fetched_by_time, strict=True)
        moved.plot([(at_s - begin_s) / unit_s for at_s in times], totals)
        by_time.set_xlabel(unit)
        moved.set_xlabel(unit)
    tail.set(title="Starts that wait at least this long", xlabel="seconds", yscale="log")
    tail.yaxis.set_major_formatter(lambda share, _: f"{100 * share:g}%")
    tail.legend()
    by_time.set(title="Mean wait", ylabel="seconds", ylim=(0, None))
    moved.set(title="Bytes fetched", ylim=(0, None))
    moved.yaxis.set_major_formatter(EngFormatter("B"))
    for axes in (tail, by_time, moved):
        axes.grid(alpha=0.3)
    figure.savefig(path)
