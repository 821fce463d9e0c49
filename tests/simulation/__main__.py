"""Runs many seeds of the fault simulation, and prints those that fail."""

import argparse
import json
import sys
import traceback
import warnings
from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import product
from multiprocessing import Pool

from tests.support.simulation.absences import simulate_absences
from tests.support.simulation.anywhere import simulate_anywhere
from tests.support.simulation.attachments import simulate_attachments
from tests.support.simulation.contests import simulate_contest
from tests.support.simulation.deadlines import simulate_deadlines
from tests.support.simulation.disasters import simulate_disasters
from tests.support.simulation.elections import simulate_elections
from tests.support.simulation.giving_way import simulate_giving_way
from tests.support.simulation.groups import simulate_groups
from tests.support.simulation.hardware import simulate_hardware
from tests.support.simulation.in_memory import simulate_in_memory
from tests.support.simulation.long_halts import simulate_long_halt
from tests.support.simulation.losses import simulate_losses
from tests.support.simulation.many_sites import simulate_many_sites
from tests.support.simulation.memberships import simulate_memberships
from tests.support.simulation.memory_first import simulate_memory_first
from tests.support.simulation.mirrors import simulate_mirrors
from tests.support.simulation.names import simulate_names
from tests.support.simulation.priorities import simulate_priorities
from tests.support.simulation.promotions import simulate_promotions
from tests.support.simulation.queues import simulate_queue
from tests.support.simulation.quotas import simulate_quotas
from tests.support.simulation.rebuilds import simulate_rebuilds
from tests.support.simulation.reloads import simulate_reloading_rolls, simulate_reloads
from tests.support.simulation.retention import simulate_retention
from tests.support.simulation.rollouts import simulate_restarts, simulate_rollouts
from tests.support.simulation.set_back import simulate_set_back
from tests.support.simulation.small_rolls import simulate_small_roll
from tests.support.simulation.standbys import simulate_standbys
from tests.support.simulation.storms import simulate_storms
from tests.support.simulation.summaries import simulate_summaries
from tests.support.simulation.teams import simulate_teams
from tests.support.simulation.upheavals import simulate_upheavals
from tests.support.simulation.world import simulate
from weightline.common.cgroups import usable_cores


def attempt(play: Callable[[int], Counter[str]], seed: int) -> Counter[str]:
    # Killed processes leave coroutines behind, whose finalisers complain.
    sys.unraisablehook = lambda _: None
    warnings.simplefilter("ignore")
    try:
        return play(seed) + Counter(seeds=1)
    except Exception as error:
        traceback.print_exception(error, limit=-4)
        return Counter(seeds=1, failures=1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=usable_cores())
    plays = [simulate]
    for option, play, about in (
        ("--disasters", simulate_disasters, "simulate restores, drills and takeovers on a shared origin"),
        ("--names", simulate_names, "simulate sites that save, retire and purge the same names"),
        ("--mirrors", simulate_mirrors, "simulate the same with a mirror, while both stores lose files"),
        ("--elections", simulate_elections, "simulate rival promotions beside publishes"),
        ("--promotions", simulate_promotions, "simulate the promotion of a mirror while a site is cut off"),
        ("--set-back", simulate_set_back, "simulate an origin that is restored while sites are apart"),
        ("--summaries", simulate_summaries, "simulate what sites hear of each other as leaders change"),
        ("--retention", simulate_retention, "simulate a stream of releases under a rule of retain"),
        ("--upheavals", simulate_upheavals, "simulate a rule of retain through restores, joins and removals"),
        ("--absences", simulate_absences, "simulate purges while sites are away, and go on importing"),
        ("--many-sites", simulate_many_sites, "simulate a rule among 100 sites, with five always away"),
        ("--teams", simulate_teams, "simulate sites that make teams, and make and revoke tokens"),
        ("--anywhere", simulate_anywhere, "simulate starts that any site may run, with a lying guest"),
        ("--losses", simulate_losses, "simulate custody on full disks, while the origin loses files"),
        ("--memory-first", simulate_memory_first, "the same, with starts from memory while victims wait"),
        ("--rebuilds", simulate_rebuilds, "simulate releases that come as deltas, onto full disks"),
        ("--in-memory", simulate_in_memory, "simulate releases that live in memory alone"),
        ("--groups", simulate_groups, "simulate replicas of several machines, with faults at every step"),
        ("--deadlines", simulate_deadlines, "simulate machines that must be empty by a deadline"),
        ("--memberships", simulate_memberships, "simulate sites that join, leave, lie and are restored"),
        ("--priorities", simulate_priorities, "simulate faults while starts preempt each other"),
        ("--attachments", simulate_attachments, "simulate faults while attachments come, change and go"),
        ("--standbys", simulate_standbys, "simulate standbys beside rolls, groups, restores and the rest"),
        ("--hardware", simulate_hardware, "simulate dead drives and bad GPUs beside all of those"),
        ("--giving-way", simulate_giving_way, "simulate starts of all shapes on a fleet full of standbys"),
        ("--storms", simulate_storms, "simulate power cuts, long partitions and crashes with no catalog"),
        ("--queues", simulate_queue, "simulate groups that wait their turns on a full fleet"),
        ("--quotas", simulate_quotas, "simulate teams that ask for more than their quotas"),
        ("--reloads", simulate_reloads, "simulate reloads and prestarts, with faults at every step"),
        ("--reloading-rolls", simulate_reloading_rolls, "simulate one deployment that mostly reloads"),
        ("--rollouts", simulate_rollouts, "simulate one deployment, with no network"),
        ("--restarts", simulate_restarts, "the same, and restart it now and then"),
        ("--small-rolls", simulate_small_roll, "simulate one roll of a few replicas, beside a rival"),
        ("--long-halts", simulate_long_halt, "simulate retries that have little or no spare room"),
        ("--contests", simulate_contest, "simulate one roll on a fleet that a rival fills"),
    ):
        parser.add_argument(option, action="store_const", dest="play", const=play, help=about)
        plays.append(play)
    parser.add_argument("--every", action="store_true", help="run the seeds of each simulation above")
    parser.add_argument(
        "--controls", action="store_true", help="add canaries, rollbacks and min-ready to rolls"
    )
    parser.add_argument(
        "--parts", action="store_true", help="divide versions into parts, in losses, rebuilds or groups"
    )
    options = parser.parse_args()
    if options.parts:
        options.play = partial(options.play, in_parts=True)
    if options.controls:
        options.play = partial(options.play, controls=True)
    seeds = range(options.first, options.first + options.seeds)
    runs = product(plays if options.every else [options.play or simulate], seeds)
    # A simulation may patch the source for the life of its process.
    with Pool(options.jobs, maxtasksperchild=1 if options.every else 20) as pool:
        totals = sum(pool.starmap(attempt, runs, chunksize=1), Counter())
    if options.every:
        totals = Counter({name: totals[name] for name in ("seeds", "failures")})
    print(json.dumps(totals, sort_keys=True))
    sys.exit(bool(totals["failures"]))


if __name__ == "__main__":
    main()
