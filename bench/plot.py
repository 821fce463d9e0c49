"""Draws docs/images/waits.png from figures of docs/reference/performance.md: python -m bench.plot"""

from pathlib import Path
from statistics import median

from matplotlib.figure import Figure

SECONDS = {  # The floor, the runs of 0.7.0, and those of 0.6.0.
    "A new model on 300 full machines": (21.5, [26.8, 25.6, 25.6], [99.2, 47.9]),
    "A new model on 8 of 24 full machines": (8, [8.8, 8.8, 8.8], [27.8, 19.8, 19.3]),
    "Three such bursts in a row": (8, [8.8, 8.8, 8.8], [33.5, 37.2, 41.4]),
    "Recovery from a second loss of machines": (None, [18.5, 16.5, 15.1], [55.5, 71.4]),
}
RELEASES = (("0.7.0", "#2a78c2", -0.19), ("0.6.0", "#c4c4c4", 0.19))


def main() -> None:
    figure = Figure(figsize=(9, 4), layout="constrained")
    axes, legend = figure.subplots(), {}
    for row, (floor_s, *results) in enumerate(SECONDS.values()):
        for (name, colour, shift), runs in zip(RELEASES, results, strict=True):
            y = row + shift
            legend[name] = axes.barh(y, median(runs), 0.36, color=colour)
            (dots,) = axes.plot(runs, [y] * len(runs), "k.", markersize=4)
            axes.text(max(runs) + 1.2, y, f"{median(runs):.0f} s", va="center")
        legend["A run"] = dots
        if floor_s:
            legend["One copy over one link"] = axes.vlines(floor_s, row - 0.42, row + 0.42, "#e8590c")
    axes.set_yticks(range(len(SECONDS)), SECONDS)
    axes.invert_yaxis()
    axes.margins(x=0.1)
    axes.set_xlabel("Seconds until the replicas serve (bars are medians)")
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(legend.values(), legend.keys(), loc="outside upper right", ncols=4, frameon=False)
    figure.savefig(Path(__file__).parents[1] / "docs/images/waits.png", dpi=120)


if __name__ == "__main__":
    main()
