import pytest

from tests.support.simulation.running import run

SEEDS = 16
NO_REPLACEMENTS = """
import asyncio
from tests.support.simulation.storms import StormWorld
from weightline.policy.scheduler.starts import Starts
from weightline.records.reasons import Code, Reason
cut_off, replicas, admit, full = StormWorld._cut_off, StormWorld._replicas_by_server, Starts.admit, set()
def cut_all_next(self):
    full.add(loop := asyncio.get_running_loop())
    loop.call_later(50, full.remove, loop)
    self._cut_off = lambda _: cut_off(self, self.machines)
    return replicas(self)
def admit_unless_full(*given, **named):
    is_full = asyncio.get_running_loop() in full
    return ([], Reason(Code.NO_CAPACITY, "full")) if is_full else admit(*given, **named)
StormWorld._replicas_by_server, Starts.admit = cut_all_next, admit_unless_full
"""
"""The last cut takes every machine, and no quick replacement can hide a server that was not adopted."""
BREAKAGES = {
    "a replica was not restarted": "from weightline.policy.agent import restarts; restarts.MOST_RESTARTS = 0",
    "fewer replicas serve": (
        NO_REPLACEMENTS
        + "from weightline.policy.scheduler.returns import Returns; Returns._is_of_use = lambda *_: False"
    ),
}


def test_no_invariant_breaks_and_deployments_keep_serving():
    counts, failures = run("--storms", "--seeds", SEEDS)
    assert "failures" not in counts, failures
    assert min(counts["adopted"], counts["restarted"]) > SEEDS and counts["power cuts"] > SEEDS / 4


@pytest.mark.parametrize("invariant", BREAKAGES)
def test_the_simulation_notices(invariant):
    assert invariant in run("--storms", "--seeds", 4, before=BREAKAGES[invariant])[1]


def test_adoption_alone_keeps_the_count_when_all_machines_return():
    counts, failures = run("--storms", "--seeds", 2, before=NO_REPLACEMENTS)
    assert "failures" not in counts, failures


def test_a_replica_on_a_rotten_copy_is_judged_until_its_agent_finds_the_rot():
    """Every replica's copy rots just before the last cut, so that this rests on no seed's schedule."""
    stop_in_the_cut = """
import asyncio
from tests.support.simulation.storms import StormWorld
cut_off, replicas = StormWorld._cut_off, StormWorld._replicas_by_server
def too_late():
    raise AssertionError("the judge has excused them")
def rot_first(self):
    asyncio.get_running_loop().call_later(1, too_late)
    for machine in self.machines:
        machine.agent.corrupt("a1", silently=True)
    assert all(server.has_wrong_bytes for server in self._servers().values())
    return replicas(self)
async def cut_and_stop(self, machines):
    for server in (each for machine in machines for each in machine.agent.servers.values()):
        server.ready &= not server.has_wrong_bytes
    await cut_off(self, machines)
StormWorld._cut_off, StormWorld._replicas_by_server = cut_and_stop, rot_first
"""
    assert "fewer replicas serve" in run("--storms", "--first", 12, "--seeds", 1, before=stop_in_the_cut)[1]
