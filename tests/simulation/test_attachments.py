import pytest

from tests.support.simulation.running import run

SEEDS = 60
BREAKAGES = {
    "is shown before it is loaded": """
move = Bindings.move
Bindings.move = lambda self, one, stage: move(self, one, Stage.ATTACHED if stage is Stage.LOADING else stage)
""",
    "lost its lease too soon": "Bindings.release = lambda self, binding, drains=True: self.delete(binding)",
    "is told from one that does not": """
from weightline.policy.scheduler.attachments.trials import Trials
Trials._is_suspect = lambda *_: False
""",
}
IMPORTS = "from weightline.policy.scheduler.attachments.bindings import Bindings, Stage\n"


def test_attachments_keep_their_promises_under_faults() -> None:
    counts, errors = run("--attachments", "--seeds", SEEDS)
    assert not counts.get("failures"), errors
    assert min(counts[stage] for stage in ("attached", "draining", "detaching", "failed")) > SEEDS // 3
    assert counts["poisonings"]


@pytest.mark.parametrize("breach", BREAKAGES)
def test_the_referee_notices(breach: str) -> None:
    assert breach in run("--attachments", "--seeds", 3, before=IMPORTS + BREAKAGES[breach])[1]
