import pytest

from tests.support.simulation.running import run

SEEDS = 40
BREAKAGES = {
    "standbys' GPUs are not free": "Start.is_dispensable = False",
    "a start waits behind": "Preemptions._stop = lambda *_: None",
    "is booked twice": "StandingBy.has_one_on = lambda *_: False",
}
IMPORTS = """
from weightline.policy.planner.placement.standing_by import StandingBy
from weightline.policy.scheduler.preemption import Preemptions
from weightline.records.starts import Start
"""


def test_standbys_cost_no_start_its_gpus() -> None:
    counts, errors = run("--giving-way", "--seeds", SEEDS)
    assert not counts.get("failures"), errors
    assert min(counts["gave way"], counts["activated"], counts["refused"]) > SEEDS


@pytest.mark.parametrize("breach", BREAKAGES)
def test_the_judges_notice(breach: str) -> None:
    assert breach in run("--giving-way", "--seeds", 3, before=IMPORTS + BREAKAGES[breach])[1]
