"""Simulates a burst among sites in several shapes: each one's worst site, and the depth of its trees.

    python -m bench.simulated.site_trees --sites 8 24 100 --trickle 0 0.1 1 --uneven 1 4 --seeds 1 2 3

The fastest site's floor is 16 s. `--scale` multiplies all sizes and rates, and `--longer` only the sizes.
"""

import argparse
import gc
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import product
from random import Random
from statistics import median
from unittest.mock import patch

from weightline.lab.baseline import settings_of
from weightline.lab.simulator import simulate
from weightline.lab.workloads.named import RECIPES
from weightline.policy.sites.trees import SiteTrees


def play(sites: int, trickle: float, uneven: float, scale: float, longer: float, seed: int) -> str:
    usual = RECIPES["hundred-sites"]
    slowest = scale * usual.wan_bytes_per_s[0]
    recipe = replace(
        usual,
        sites=sites,
        machines=usual.machines * sites // usual.sites,
        model_bytes=int(longer * scale * uneven * usual.model_bytes),
        link_bytes_per_s=scale * uneven * usual.link_bytes_per_s,
        wan_bytes_per_s=(slowest, uneven * slowest),
        trickle_floors=trickle,
    )
    workload, plan, deepest = recipe.generate("sites", Random(seed)), SiteTrees.plan, [0]

    def watched(trees: SiteTrees, *arguments: object) -> None:
        plan(trees, *arguments)
        deepest.append(max((max(each.heights) for each in trees._members.values()), default=0))

    gc.disable()
    with patch.object(SiteTrees, "plan", watched):
        summary = simulate(workload, settings_of("weightline"), seed).summary
    gc.collect()
    floors = [each.wait_p99_s / each.floor_s for each in summary.labels.values()]
    copies = summary.origin_bytes / recipe.model_bytes
    return (
        f"{sites:5}{trickle:9}{uneven:8}{scale:7}{longer:8}{seed:6}"
        f"{max(deepest):6}{copies:8.2f}{median(floors):8.2f}{max(floors):7.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--sites", type=int, nargs="+", default=[100])
    add("--trickle", type=float, nargs="+", default=[0, 0.5], help="floors over which the requests come")
    add("--uneven", type=float, nargs="+", default=[1], help="the fastest site's rate over the slowest's")
    add("--scale", type=float, nargs="+", default=[1])
    add("--longer", type=float, nargs="+", default=[1])
    add("--seeds", type=int, nargs="+", default=[1, 2, 3])
    add("--jobs", type=int, default=4)
    options = parser.parse_args()
    shapes = product(
        options.sites, options.trickle, options.uneven, options.scale, options.longer, options.seeds
    )
    print("sites  trickle  uneven  scale  longer  seed  hops  origin  median  worst")
    with ProcessPoolExecutor(options.jobs) as pool:
        for line in pool.map(play, *zip(*shapes, strict=True)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
