import pytest

from tests.support.simulation.running import run

SEEDS = 7
BREAKAGES = {
    "got a GPU that is out of service": "MachineEntry.closed_gpus = property(lambda _: 0, lambda *_: None)",
    "a bad model got good hardware": "machines.common_models = lambda _: ()",
    "a bad model got good hardware set": "faulty.common_models = lambda _: ()",
    "was sent to a failed store": "Liveness._inventory_changed = lambda *_: None",
}
IMPORTS = """
from weightline.policy.planner.index.entities import MachineEntry
from weightline.policy.scheduler import faulty
from weightline.policy.scheduler.liveness import Liveness
from weightline.records import machines
"""


def test_dead_drives_and_bad_gpus_are_set_aside_beside_the_other_features() -> None:
    counts, errors = run("--hardware", "--seeds", SEEDS)
    assert not counts.get("failures"), errors
    assert counts["failed stores"] > SEEDS


@pytest.mark.parametrize("breach", BREAKAGES)
def test_the_judges_notice(breach: str) -> None:
    assert breach in run("--hardware", "--seeds", 1, before=IMPORTS + BREAKAGES[breach])[1]
