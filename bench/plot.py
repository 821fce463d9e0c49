"""Draws docs/images/waits.png from figures of docs/reference/performance.md: python -m bench.plot"""

from pathlib import Path
from statistics import median

from matplotlib.figure import Figure

COLOURS = {"0.9.0": "#2a78c2", "0.8.0": "#c4c4c4", "libtorrent": "#e3b562"}
CASES = {  # The floor in seconds, and each contender's runs in floors.
    "1,000 replicas on 180 hosts\n(a third run of libtorrent did not finish)": (
        48,
        {"0.9.0": [1.150, 1.145, 1.103], "libtorrent": [1.279, 1.285]},
    ),
    "300 replicas on one host": (21.5, {"0.9.0": [1.166, 1.163, 1.168], "0.8.0": [1.207, 1.179, 1.176]}),
    "The worst of 100 sites, each on its own host": (
        40,
        {"0.9.0": [1.36, 1.54, 1.45], "libtorrent": [1.76, 1.69, 1.75]},
    ),
    "16 replicas, where each disk holds\nthe only copies of 25 models": (
        8,
        {"0.9.0": [1.150, 1.119, 1.143], "0.8.0": [9.30, 8.96, 8.81]},
    ),
    "16 replicas, where each disk holds the\nonly copy of one model, with no mirror": (
        8,
        {"0.9.0": [5.24, 5.09, 5.33], "0.8.0": [4.72, 4.62, 4.74]},
    ),
}


def main() -> None:
    figure = Figure(figsize=(9.5, 5), layout="constrained")
    axes, bars = figure.subplots(), {}
    for row, (floor_s, contenders) in enumerate(CASES.values()):
        for y, (name, floors) in zip((row - 0.19, row + 0.19), contenders.items(), strict=True):
            runs = [floor_s * each for each in floors]
            bars[name] = axes.barh(y, median(runs), 0.36, color=COLOURS[name])
            (dots,) = axes.plot(runs, [y] * len(runs), "k.", markersize=4)
            axes.text(max(runs) + 1.2, y, f"{median(runs):.1f} s", va="center")
        floor = axes.vlines(floor_s, row - 0.42, row + 0.42, "#e8590c")
    axes.set_yticks(range(len(CASES)), CASES)
    axes.invert_yaxis()
    axes.margins(x=0.1)
    axes.set_xlabel("Seconds until 99% of a new model's replicas run (bars are medians)")
    axes.spines[["top", "right"]].set_visible(False)
    legend = {**{name: bars[name] for name in COLOURS}, "A run": dots, "One copy over one link": floor}
    figure.legend(legend.values(), legend.keys(), loc="outside upper right", ncols=5, frameon=False)
    figure.savefig(Path(__file__).parents[1] / "docs/images/waits.png", dpi=120)


if __name__ == "__main__":
    main()
