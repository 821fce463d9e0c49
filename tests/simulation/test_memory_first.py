"""The seeded simulation of starts from memory, and that it notices what it should."""

import pytest

from tests.support.simulation.running import run

BREAKAGES = {
    "a copy that a reboot would take": "Handover._holds = lambda self, name: name in self._holders",
    "a start waits": "InMemory.can_take = lambda *_: False",
    "a copy stays in memory": "Stages.move_to_disk = lambda *_: None",
}
EVENTS = (
    "servers in memory",
    "steps with a backing",
    "reboots with a copy in memory",
    "guarded",
    "forgotten",
)


@pytest.mark.parametrize("options", [(), ("--parts",)])
def test_starts_from_memory_give_up_no_last_sound_bytes(options):
    counts, failures = run("--memory-first", *options, "--seeds", 16)
    assert "failures" not in counts, failures
    assert all(counts[each] for each in EVENTS), counts


@pytest.mark.parametrize("invariant", BREAKAGES)
def test_the_simulation_of_starts_from_memory_notices(invariant):
    imports = (
        "from weightline.policy.agent.in_memory import InMemory\n"
        "from weightline.policy.agent.stages import Stages\n"
        "from weightline.policy.scheduler.handover import Handover\n"
    )
    before = imports + BREAKAGES[invariant]
    runs = (run("--memory-first", "--first", n, "--seeds", 4, before=before) for n in range(0, 16, 4))
    assert any(f"AssertionError: {invariant}" in failures for _, failures in runs)
