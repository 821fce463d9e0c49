import pytest

from tests.support.simulation.running import run

SEEDS = 36
BREAKAGES = {
    "is offered": (0, "Start.why_aside = None"),
    "stands by with no drain": (0, "Standbys._drain = hasty"),
    "an old standby stays": (8, "Standbys._is_unfit = Standbys._is_spent"),
    "a standby serves after a restore": (6, "Start.role = Role()"),
}
IMPORTS = """
from msgspec.structs import replace
from weightline.policy.scheduler.deployments.standbys import Standbys
from weightline.records.starts import Role, Start
hasty = lambda self, start: self._rewrite(start, lambda s: replace(s, standby=True, stands_down=False))
"""


def test_standbys_keep_their_promises_beside_the_other_features() -> None:
    counts, errors = run("--standbys", "--seeds", SEEDS)
    assert not counts.get("failures"), errors
    assert min(counts["activated running"], counts["stood down"]) > SEEDS
    assert counts["activated groups"] and counts["activated placed"] and counts["restored activations"]


@pytest.mark.parametrize("breach", BREAKAGES)
def test_the_judges_notice(breach: str) -> None:
    first, breakage = BREAKAGES[breach]
    assert breach in run("--standbys", "--first", first, "--seeds", 4, before=IMPORTS + breakage)[1]
