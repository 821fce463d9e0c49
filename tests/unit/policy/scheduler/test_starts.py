from msgspec.structs import replace

from tests.support.policy.scheduling import Fleet, holding, manifest
from weightline.records import commands
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import StartSpec, State


def published(machines: int, **settings: float) -> Fleet:
    fleet = Fleet(machines, **settings)
    fleet.publish("a:1")
    return fleet


def test_what_does_not_fit_is_refused_in_the_same_answer():
    starts = published(2).start("a:1", 3)
    assert [start.state for start in starts] == [State.QUEUED, State.QUEUED, State.REFUSED]
    assert starts[2].reason.code is Code.NO_CAPACITY
    assert [start.name for start in starts] == sorted({start.name for start in starts})


def test_a_refused_command_changes_nothing():
    fleet = published(1)
    for command, code in [
        (commands.CreateStarts("key", StartSpec("b:1"), 1), Code.UNKNOWN_VERSION),
        (commands.SaveVersion(manifest("a:1", "other bytes"), 1), Code.VERSION_CONFLICT),
        (commands.PurgeVersion("a:1"), Code.CONFLICT),
        (commands.DeclareDead(("m0", "m9")), Code.UNKNOWN_MACHINE),
    ]:
        assert fleet.scheduler.submit(command, fleet.now).refusal.code is code
        assert fleet.commit() == []


def test_a_name_keeps_its_bytes_after_retire_and_purge():
    fleet = published(1)
    fleet.submit(commands.RetireVersion("a:1"))
    assert fleet.submit(commands.PurgeVersion("a:1")).refusal is None
    assert (
        fleet.submit(commands.SaveVersion(manifest("a:1", "other"), 1)).refusal.code is Code.VERSION_CONFLICT
    )
    assert fleet.start("a:1")[0].reason.code is Code.VERSION_RETIRED


def test_gpus_are_freed_only_when_the_server_has_exited():
    fleet = published(1)
    (start,) = fleet.start("a:1")
    fleet.run(1)
    fleet.submit(commands.StopStarts((start.name,)))
    assert fleet.start("a:1")[0].state is State.REFUSED
    fleet.run(1)
    assert fleet.latest(start).state is State.STOPPED
    assert fleet.start("a:1")[0].state is State.QUEUED


def test_a_pin_for_an_earlier_attempt_places_nothing():
    fleet = published(2)
    (first,) = fleet.start("a:1")
    fleet.silence(first.machine)
    fleet.commit()
    second = fleet.latest(first)
    fleet.restore(first.machine)
    fleet.report(first.machine, holding(first, Phase.PINNED))
    fleet.report(second.machine, holding(first, Phase.PINNED))
    fleet.commit()
    assert second.machine != first.machine
    assert fleet.latest(first) == second


def test_a_pin_from_an_earlier_agent_process_places_nothing():
    fleet = published(1)
    (start,) = fleet.start("a:1")
    earlier = fleet.catalog.machines["m0"].incarnation
    fleet.join("m0", process_id="second")
    fleet.report("m0", holding(start, Phase.PINNED), incarnation=earlier)
    fleet.commit()
    assert fleet.latest(start).state is State.QUEUED


def test_a_rejected_start_tries_each_machine_once_and_then_fails_with_the_cause():
    fleet = published(2)
    (start,) = fleet.start("a:1")
    full = Reason(Code.NO_DISK_SPACE, "everything is pinned")
    tried = []
    while (start := fleet.latest(start)).state is State.QUEUED:
        tried.append(start.machine)
        fleet.report(start.machine, holding(start, Phase.REJECTED, full))
        fleet.commit()
    assert (sorted(tried), start.state, start.reason) == (["m0", "m1"], State.FAILED, full)


def test_a_start_leaves_a_stuck_machine():
    fleet = published(2)
    (start,) = fleet.start("a:1")
    fleet.stuck.add(start.machine)
    fleet.run(25)
    assert fleet.latest(start).state is State.RUNNING


def test_moving_between_stuck_machines_does_not_put_off_the_deadline():
    fleet = published(2, stall_timeout_s=60)
    fleet.stuck = {"m0", "m1"}
    (start,) = fleet.start("a:1")
    fleet.run(61)
    assert (fleet.latest(start).state, fleet.latest(start).reason.code) == (State.FAILED, Code.STALLED)


def test_time_in_line_is_not_taken_for_a_stall_once_the_turn_has_come():
    fleet, turn = published(1), Reason(Code.STALLED, "its machine is busy", "in_line")
    (start,) = fleet.start("a:1")
    fleet.silent.add("m0")  # It is still heard, and this test reports for it.
    for reason, seconds in ((turn, 6), (None, 2)):
        fleet.report("m0", holding(start, Phase.WAITING, reason))
        fleet.run(seconds)
        assert not fleet.latest(start).delays
    fleet.run(3)
    assert "made no progress" in fleet.latest(start).delays[0].reason.message


def test_decisions_that_were_not_committed_are_dropped():
    fleet = published(1)
    fleet.scheduler.submit(commands.CreateStarts("key", StartSpec("a:1"), 1), fleet.now)
    fleet.scheduler.follow(fleet.catalog, fleet.now)
    fleet.scheduler.lead(2, fleet.now)
    assert fleet.commit() == []
    assert fleet.start("a:1")[0].state is State.QUEUED


def test_an_adopted_server_takes_its_gpu_from_a_queued_start():
    fleet = published(1)
    (queued,) = fleet.start("a:1")
    orphan = Holding("s-old", 1, StartSpec("a:1", 1), (0,), Phase.READY)
    fleet.submit(commands.AdoptServers("m0", (orphan,)))
    fleet.run(1)
    assert [start.name for start in fleet.running()] == ["s-old"]
    assert fleet.latest(queued).reason.code is Code.NO_CAPACITY


def test_one_commit_ends_a_stale_start_and_adopts_the_server_on_its_gpu():
    fleet = published(1)
    (stale,) = fleet.start("a:1")
    fleet.run(1)
    orphan = Holding("s-newer", 1, StartSpec("a:1", 1), (0,), Phase.READY)
    fleet.submit(commands.AdoptServers("m0", (orphan,), (holding(stale, Phase.EXITED),)))
    assert list(fleet.catalog.starts) == ["s-newer"]


def test_a_full_queue_refuses_whole_requests_until_it_drains(monkeypatch):
    monkeypatch.setattr("weightline.policy.scheduler.load.MAX_QUEUED_STARTS", 3)
    fleet = published(5)
    waiting = fleet.start("a:1", 2)
    outcome = fleet.submit(commands.CreateStarts("key", StartSpec("a:1"), 2))
    assert (outcome.refusal.code, outcome.starts) == (Code.OVERLOADED, ())
    assert (tuple(fleet.catalog.starts.values()), fleet.ended) == (waiting, {})
    fleet.run(1)
    assert [start.state for start in fleet.start("a:1", 3)] == 3 * [State.QUEUED]


def test_a_refusal_names_only_the_params_that_are_not_allowed():
    fleet = Fleet(0)
    fleet.spec = replace(fleet.spec, runtimes={"checksum": ("seconds",)})
    fleet.join("m0")
    fleet.publish("a:1")
    spec = StartSpec("a:1", params={"seconds": "5", "threads": "2"})
    (start,) = fleet.submit(commands.CreateStarts("key", spec, 1)).starts
    assert "set 'threads';" in start.reason.message
