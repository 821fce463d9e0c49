"""What a server meets, and what becomes of it, while the disk beneath its locked pages is being read."""

from contextlib import ExitStack, suppress

import pytest

from tests.support.agent.launcher import marked
from tests.support.agent.loop_disk import can_mount
from tests.support.agent.rotting import rotting_machine
from tests.support.clusters.local import eventually, run_replicas
from weightline.agent.launcher.keeper_record import MODELS
from weightline.agent.launcher.processes import START_VARIABLE
from weightline.agent.store.mapper import PROCESS_NAME, TWIN_NAME
from weightline.client import State
from weightline.records.pods import COPY_DAMAGED

pytestmark = pytest.mark.skipif(not can_mount(), reason="it needs root and loop devices")


@pytest.fixture
def machine(up, tmp_path):
    with rotting_machine(up, tmp_path, read_s=5) as made:
        yield made


def server_of(start):
    """Its children have its id too, and so may a server of another test's cluster."""
    address = start.endpoint.split(":")
    own = [each for each in marked(START_VARIABLE, start.id) if each.cmdline()[-2:] == address]
    return min(own, key=lambda each: (each.create_time(), each.pid))


def is_flagged(machine, start) -> bool:
    return bool((reason := machine.client.get_start(start.id).reason) and reason.cause == COPY_DAMAGED)


def test_pages_that_are_locked_for_one_version_hide_no_rot_from_the_repair_of_another(machine):
    right = machine.make_resident("m:1")
    machine.make_resident("m:2", notes=100)
    assert machine.weights("m:1").samefile(machine.weights("m:2"))
    machine.rot("m:1")
    (first,) = run_replicas(machine.cluster, "m:1", runtime="reader", keep_if_damaged=True)
    eventually(lambda: is_flagged(machine, first))
    (second,) = run_replicas(machine.cluster, "m:2", runtime="reader")
    assert machine.on_disk("m:2") == right and machine.ask(second, "direct") == right
    machine.press(machine.mapper(), "m:1")
    assert machine.ask(first) == right


def test_a_server_that_is_held_as_it_stops_is_let_go_once_the_disk_has_been_read(machine):
    right = machine.make_resident("m:1")
    (start,) = run_replicas(machine.cluster, "m:1", runtime="tidy")
    machine.client.stop([start.id])
    eventually(lambda: machine.client.get_start(start.id).state is State.STOPPED)
    assert f"left after reading {right}" in machine.client.logs(start.id).text


@pytest.mark.parametrize("name", [PROCESS_NAME, TWIN_NAME])
def test_a_server_meets_no_rot_after_a_process_that_locks_its_pages_is_killed(machine, name):
    right = machine.make_resident("m:1")
    machine.rot("m:1")
    (start,) = run_replicas(machine.cluster, "m:1", runtime="reader")
    # This draws out the moment before the agent hears of it.
    mapper = machine.mapper(name)
    agent = mapper.parent()
    agent.suspend()
    try:
        mapper.kill()
        eventually(lambda: mapper.status() == "zombie" and mapper.num_threads() == 1)
        machine.press(mapper, "m:1")
        assert machine.ask(start) == right
    finally:
        agent.resume()
    eventually(lambda: not machine.is_offered(start))


@pytest.mark.parametrize("how", ["plain", "direct"])
def test_a_server_meets_no_rot_beneath_an_attachment(machine, how):
    machine.make_resident("m:1")
    right, client = machine.make_resident("lora:1", seed=1), machine.client
    client.wait_for_deployment(client.scale("chat", "m:1", 1, runtime="attaching", drain_s=0))
    machine.rot("lora:1")
    client.attach("chat", "x", "lora:1")
    (start,) = eventually(lambda: client.endpoints("chat", attached="x"))
    machine.press(machine.mapper(), "lora:1")
    with suppress(OSError):  # The copy is taken away, and a server that is held for it is ended.
        assert machine.ask(start, f"{how}?{MODELS}/lora@1") == right

    def read_from_the_disk() -> list[str] | None:
        with suppress(OSError):
            return [machine.ask(s, f"direct?{MODELS}/lora@1") for s in client.endpoints("chat", attached="x")]

    assert eventually(read_from_the_disk) == [right]


def test_a_server_stands_still_once_its_agent_and_both_lockers_are_killed(machine):
    machine.make_resident("m:1")
    machine.rot("m:1")
    (start,) = run_replicas(machine.cluster, "m:1", runtime="reader")
    server = server_of(start)
    lockers = [machine.mapper(name) for name in (PROCESS_NAME, TWIN_NAME)]
    for process in (lockers[0].parent(), *lockers):
        process.kill()
    eventually(lambda: server.status() == "stopped")
    machine.cluster.fault("resume", "m0")
    assert server.status() == "stopped"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the pause comes after the lock has gone")
def test_a_server_meets_no_rot_before_its_keeper_hears_that_both_lockers_are_gone(machine):
    right = machine.make_resident("m:1")
    machine.rot("m:1")
    (start,) = run_replicas(machine.cluster, "m:1", runtime="reader")
    server = server_of(start)
    lockers = [machine.mapper(name) for name in (PROCESS_NAME, TWIN_NAME)]
    with ExitStack() as late:
        for process in (lockers[0].parent(), server.parent()):  # This draws out the moment.
            process.suspend()
            late.callback(process.resume)
            eventually(lambda process=process: process.status() == "stopped")
        for locker in lockers:
            locker.kill()
        eventually(lambda: all(each.status() == "zombie" and each.num_threads() == 1 for each in lockers))
        for _ in range(20):
            machine.press(lockers[0], "m:1")
            assert machine.ask(start) == right
