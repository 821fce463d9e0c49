"""Which servers get an attachment, and when they give it up."""

import sys
from collections import Counter
from collections.abc import Callable

import pytest
from msgspec.structs import replace

from tests.support.policy.attaching import CHAT, REFUSAL, AttachingFleet
from weightline.policy.scheduler.attachments.trials import TRIAL_S
from weightline.records import commands
from weightline.records.attachments import Attachment, Binding, Target
from weightline.records.catalog import Deletion
from weightline.records.limits import MAX_SERVER_ATTACHMENTS
from weightline.records.loads import Load, Step
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import Start, StartSpec


def serving(replicas: int, machines: int = 0, **limits: float) -> AttachingFleet:
    fleet = AttachingFleet(machines or replicas + 2)
    fleet.scale("m:1", replicas, **limits)
    fleet.run(5)
    return fleet


def test_a_replacement_gets_its_deployments_attachments() -> None:
    fleet = serving(3)
    fleet.attach("sql", "a:1")
    fleet.run(3)
    before = fleet.routed("sql")
    fleet.submit(commands.StopStarts((min(before),)))
    fleet.fail_over()
    fleet.run(10)
    assert len(before) == len(fleet.routed("sql")) == len(fleet.catalog.bindings) == 3
    assert min(before) not in fleet.routed("sql")
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(10)
    assert not (fleet.catalog.attachments or fleet.catalog.bindings)


def test_a_start_is_given_one_that_was_attached_while_it_was_queued_and_it_ends_with_the_start() -> None:
    fleet = AttachingFleet(1)
    (start,) = fleet.start("m:1")
    assert fleet.attach("sql", "a:1", to=Target(start.name, True)) is None
    fleet.run(3)
    assert fleet.routed("sql") == {start.name: "a:1"}
    fleet.submit(commands.StopStarts((start.name,)))
    fleet.run(1)
    assert not (fleet.catalog.attachments or fleet.catalog.bindings)


def test_holders_are_chosen_first_and_then_the_emptiest() -> None:
    fleet = serving(4)
    holder = fleet.running()[2]
    fleet.hold(holder.machine, "a:1")
    for alias in "xy":
        fleet.attach(alias, "a:1", 1)
    for alias in "abcdef":
        fleet.attach(alias, "a:2", 1)
    fleet.run(2)
    assert fleet.loaded(holder.name) == {"x": "a:1", "y": "a:1"}
    assert [len(fleet.loaded(each.name)) for each in fleet.running()] == [2] * 4


def test_a_machine_without_the_copy_gets_a_plan_with_the_commit_and_keeps_it() -> None:
    fleet = serving(1)
    fleet.delays = lambda *_: True
    fleet.scheduler.submit(commands.Attach(CHAT, "sql", "a:1"), fleet.now)
    machine = fleet.running()[0].machine
    assert "a:1" in fleet.scheduler.step(fleet.now).guidance[machine].plans
    later = fleet.scheduler.step(fleet.now + 600).guidance.get(machine)
    assert later is None or "a:1" in later.plans


def test_routers_get_the_drain_before_a_server_unloads_it() -> None:
    fleet = serving(1, drain_s=5)
    fleet.attach("sql", "a:1")
    fleet.run(2)
    (id,) = fleet.routed("sql")
    fleet.submit(commands.Detach(CHAT, "sql"))
    assert not fleet.routed("sql")
    fleet.run(4.5)
    assert fleet.loaded(id) and fleet.view("sql").state == "detaching"
    fleet.run(2)
    assert not fleet.loaded(id) and fleet.view("sql").state == "detached"


def test_the_replicas_of_a_deleted_deployment_keep_it_through_their_drain() -> None:
    fleet = serving(1, drain_s=5)
    fleet.attach("sql", "a:1")
    fleet.run(2)
    (id,) = fleet.routed("sql")
    fleet.submit(commands.DeleteDeployment("chat"))
    fleet.run(4.5)
    assert fleet.loaded(id) == {"sql": "a:1"}
    fleet.run(2)
    assert not (fleet.catalog.starts or fleet.catalog.bindings)


def test_a_replica_that_has_just_left_the_endpoints_drains_before_a_name_changes() -> None:
    fleet = serving(2, drain_s=5)
    fleet.attach("sql", "a:1")
    fleet.run(3)
    fleet.attach("sql", "a:2")
    fleet.run(4)
    (last,) = fleet.routed("sql")
    fleet.unhealthy.add(last)
    fleet.run(4.5)
    assert list(fleet.routed("sql").values()) == ["a:2"] and fleet.loaded(last) == {"sql": "a:1"}


def test_another_version_under_the_same_name_takes_a_quarter_at_a_time() -> None:
    fleet, least = serving(8, drain_s=1), []
    fleet.attach("sql", "a:1")
    fleet.run(3)
    fleet.attach("sql", "a:2")
    fleet.run(30, lambda: least.append(len(fleet.routed("sql"))))
    assert min(least) == 6 and list(fleet.routed("sql").values()) == ["a:2"] * 8


def test_a_version_that_servers_refuse_costs_one_replica_the_old_one() -> None:
    fleet = serving(4)
    fleet.attach("sql", "a:1")
    fleet.run(3)
    fleet.refuses = lambda _, wanted: wanted.version == "a:2"
    fleet.attach("sql", "a:2")
    fleet.run(120)
    assert list(fleet.routed("sql").values()) == ["a:1"] * 3
    assert (fleet.view("sql").state, fleet.view("sql").reason) == ("failed", REFUSAL)
    fleet.attach("sql", "a:1")
    fleet.run(3)
    assert fleet.view("sql").attached == 4


def test_a_failure_is_made_up_for_elsewhere_but_does_not_sweep_the_deployment() -> None:
    fleet, tries = serving(10), []
    fleet.refuses = lambda start, _: not tries.append(start.name)
    fleet.attach("sql", "a:1", 1)
    fleet.run(4.5)
    assert len(set(tries)) == len(tries) == 3
    fleet.run(600)
    assert len(tries) < 30
    fleet.refuses = lambda *_: False
    fleet.run(310)
    assert len(fleet.routed("sql")) == len(fleet.catalog.bindings) == 1


def test_one_that_ends_servers_is_tried_on_one_at_a_time_and_ever_more_rarely() -> None:
    fleet, least = serving(6), []
    fleet.breaks = lambda start: any(x.step is Step.LOADING for x in fleet.held.get(start.name, {}).values())
    fleet.attach("sql", "a:1")
    fleet.run(300, lambda: least.append(len(fleet.running())))
    assert min(least) >= 4 and 2 <= len(fleet.ended) <= 5
    assert fleet.view("sql").state == "failed" and "ended while loading" in fleet.view("sql").reason.message


@pytest.mark.parametrize("replicas", [None, 1, 2])
@pytest.mark.parametrize("change", ["roll", "scale down", "drain"])
def test_no_planned_stop_leaves_an_attachment_without_its_replicas(change: str, replicas: int | None) -> None:
    fleet, aliases, since = serving(4), "abcdefgh", {}
    for alias in aliases:
        fleet.attach(alias, "a:1", replicas)
    fleet.run(4)
    fleet.delays = lambda _, load: fleet.elapsed_s < since.setdefault(load.key, fleet.elapsed_s) + 8
    before = {start.name for start in fleet.running()}
    if change == "drain":
        fleet.submit(commands.SetDuty((fleet.running()[0].machine,), Duty.DRAINING))
    else:
        fleet.scale(*(("m:2", 4) if change == "roll" else ("m:1", 2)))
    count = fleet.catalog.deployments["chat"].replicas

    def check() -> None:
        assert min(len(fleet.routed(alias)) for alias in aliases) >= (replicas or count)

    fleet.run(150, check)
    after = {start.name for start in fleet.running()}
    assert (len(after), len(before - after)) == (count, {"roll": 4, "scale down": 2, "drain": 1}[change])
    assert len(fleet.catalog.bindings) == len(aliases) * (replicas or count)


def test_a_load_that_never_ends_holds_a_stop_up_for_a_minute_and_scaling_to_zero_not_at_all() -> None:
    fleet = serving(3, drain_s=0)
    for alias in "abc":
        fleet.attach(alias, "a:1", 1)
    fleet.run(2)
    fleet.delays = lambda *_: True
    fleet.scale("m:1", 2, drain_s=0)
    fleet.run(62)
    assert len(fleet.running()) == 2
    fleet.scale("m:1", 0, drain_s=0)
    fleet.run(1.5)
    assert not fleet.running()


def test_it_moves_off_a_silent_machine_and_the_surplus_goes_when_that_returns() -> None:
    fleet = serving(3)
    fleet.attach("sql", "a:1", 1)
    fleet.run(2)
    (first,) = fleet.routed("sql")
    fleet.silence(machine := fleet.catalog.starts[first].machine)
    fleet.run(2)
    assert len(fleet.routed("sql")) == 1 and first not in fleet.routed("sql")
    fleet.restore(machine)
    fleet.run(8)
    assert len(fleet.routed("sql")) == len(fleet.catalog.bindings) == 1


def test_it_gives_the_reason_of_a_replica_that_has_it_and_does_not_serve() -> None:
    fleet = serving(1)
    fleet.attach("sql", "a:1")
    fleet.run(2)
    fleet.unhealthy.update(fleet.routed("sql"))
    fleet.run(1)
    assert fleet.view("sql").reason.cause == "unhealthy"
    fleet.silence(fleet.running()[0].machine)
    fleet.run(1)
    assert fleet.view("sql").reason.cause == "was_not_serving"


def test_the_first_replica_does_not_keep_them_all() -> None:
    fleet, aliases = serving(1, machines=4), [f"n{index}" for index in range(60)]
    for alias in aliases:
        fleet.attach(alias, "a:1", 1)
    fleet.run(2)
    fleet.scale("m:1", 4)
    fleet.run(15)
    assert [len(fleet.loaded(each.name)) for each in fleet.running()] == [15] * 4


def test_a_group_runs_no_hook_until_every_member_has_the_copy_and_fails_as_one() -> None:
    fleet = AttachingFleet(3)
    fleet.scale(StartSpec("m:1", machines=3), 1)
    fleet.run(3)
    fleet.delays = lambda start, _: start.rank == 2
    fleet.attach("sql", "a:1")
    fleet.run(3)
    assert Counter(x.step for each in fleet.held.values() for x in each.values()) == {
        "staged": 2,
        "waiting": 1,
    }
    fleet.delays, fleet.refuses = (
        lambda *_: False,
        lambda start, wanted: (start.rank, wanted.name) == (1, "bad"),
    )
    fleet.attach("bad", "a:2")
    fleet.run(3)
    assert [fleet.loaded(server) for server in fleet.held] == [{"sql": "a:1"}] * 3
    assert (fleet.view("sql").state, fleet.view("bad").state) == ("attached", "failed")


def test_a_server_that_was_restarted_on_its_machine_is_not_said_to_have_it() -> None:
    fleet = serving(1)
    fleet.attach("sql", "a:1")
    fleet.run(2)
    fleet.held.clear()
    fleet.run(0.25)
    assert not fleet.routed("sql")
    fleet.run(2)
    assert fleet.routed("sql")


def test_what_a_restore_has_lost_is_adopted_and_what_was_detached_is_not() -> None:
    fleet = serving(3, drain_s=0)
    fleet.attach("gone", "a:1")
    fleet.run(3)
    for kind in (Attachment, Binding):
        for name in list(fleet.catalog.tables[kind]):
            fleet.catalog.apply(Deletion(kind, name))
    for start in fleet.running()[:2]:
        load = Load("lost", "a:2", serial=7)
        fleet.held[start.name][load.key] = load
    fleet.fail_over()
    fleet.run(3)
    assert [fleet.loaded(start.name) for start in fleet.running()] == [{"lost": "a:2"}] * 2 + [{}]
    assert (fleet.view("lost").state, fleet.view("lost").replicas) == ("attached", 2)


def test_retire_and_purge_wait_for_it() -> None:
    fleet = serving(1, drain_s=0)
    fleet.attach("sql", "a:1")
    fleet.run(2)
    assert "attached as sql" in fleet.submit(commands.RetireVersion("a:1")).refusal.message
    assert fleet.submit(commands.RetireVersion("a:1", force=True)).refusal is None
    assert fleet.attach("other", "a:1").code == "version_retired"
    assert fleet.submit(commands.PurgeVersion("a:1")).refusal.cause == "version_in_use"
    fleet.delays = lambda *_: True
    fleet.submit(commands.Detach(CHAT, "sql"))
    fleet.run(2)
    assert fleet.submit(commands.PurgeVersion("a:1")).refusal.cause == "version_in_use"
    fleet.delays = lambda *_: False
    fleet.run(1)
    assert fleet.submit(commands.PurgeVersion("a:1")).refusal is None


def test_refusals() -> None:
    fleet = serving(1)
    (plain,) = fleet.submit(commands.CreateStarts("k", StartSpec("m:1", runtime="plain"), 1)).starts
    replica = Target(fleet.running()[0].name, True)
    assert "runtime plain" in fleet.attach("sql", "a:1", to=Target(plain.name, True)).message
    assert fleet.attach("sql", "a:1", to=Target("chta")).code == "unknown_deployment"
    assert fleet.attach("sql", "a:9").code == "unknown_version"
    assert fleet.submit(commands.Detach(CHAT, "sql")).refusal.cause == "unknown_attachment"
    assert fleet.attach("sql", "a:1") is fleet.attach("own", "a:1", to=replica) is None
    assert fleet.attach("sql", "a:2", to=replica).cause == fleet.attach("own", "a:2").cause == "name_taken"
    for index in range(MAX_SERVER_ATTACHMENTS - 2):
        assert fleet.attach(f"n{index}", "a:1") is None
    assert fleet.attach("more", "a:1").cause == "too_many_attachments"


def calls_in(work: Callable[[], object]) -> int:
    events: list[None] = []
    sys.setprofile(lambda *_: events.append(None))
    try:
        work()
    finally:
        sys.setprofile(None)
    return len(events)


def test_the_work_for_one_more_does_not_grow_with_those_that_there_are() -> None:
    fleet, calls = serving(4), []
    for size in (40, 2_000):
        for index in range(len(fleet.catalog.attachments), size):
            fleet.scheduler.submit(commands.Attach(CHAT, f"n{index}", "a:1", 1), fleet.now)
        fleet.run(4)
        command = commands.Attach(CHAT, f"last{size}", "a:1", 1)
        calls.append(calls_in(lambda command=command: fleet.scheduler.submit(command, fleet.now)))
        calls[-1] += calls_in(fleet.commit)
    assert calls[1] < 1.5 * calls[0]


def test_one_that_had_nowhere_else_to_go_still_takes_a_new_version() -> None:
    fleet, aliases = serving(1, machines=2), [f"n{index}" for index in range(200)]
    for alias in aliases:
        fleet.attach(alias, "a:1", 2 if alias == "n0" else 1)
    fleet.run(2)
    fleet.scale("m:1", 2)
    fleet.run(15)
    fleet.attach("n0", "a:2", 2)
    fleet.run(20)
    assert list(fleet.routed("n0").values()) == ["a:2"] * 2


def test_another_leaders_binding_of_the_same_name_leaves_nothing_in_the_indexes() -> None:
    fleet = serving(1)
    fleet.attach("sql", "a:1")
    state, (binding,) = fleet.catalog, fleet.catalog.bindings.values()
    state.apply(replace(binding, attachment=Target(binding.start, True).attachment("sql")))
    state.apply(Deletion(Binding, binding.name))
    assert not (state.bindings_of or state.bindings_on or state.bound_on or state.wanted_by)


def test_a_server_that_answers_no_probe_while_it_loads_one_is_left_to_finish() -> None:
    fleet, since = serving(3), {}

    def is_busy(start: Start, load: Load) -> bool:
        busy = (
            load.step is Step.LOADING and fleet.elapsed_s < since.setdefault(load.key, fleet.elapsed_s) + 10
        )
        (fleet.unhealthy.add if busy else fleet.unhealthy.discard)(start.name)
        return busy

    fleet.delays = is_busy
    fleet.attach("sql", "a:1", 1)
    fleet.run(15)
    assert len(since) == len(fleet.routed("sql")) == 1


def test_one_that_hangs_a_server_is_not_tried_on_the_next_meanwhile() -> None:
    fleet = serving(4)
    fleet.delays = lambda start, load: load.step is Step.LOADING and not fleet.unhealthy.add(start.name)
    fleet.attach("sql", "a:1")
    fleet.run(20)
    assert len(fleet.unhealthy) == 1


class PoisonedFleet(AttachingFleet):
    """A server exits just after it has reported an attachment as loaded."""

    def _holding(self, start: Start) -> Holding:
        has_loaded, held = self.loaded(start.server_id), super()._holding(start)
        crash = Reason(Code.SERVER_EXITED, "it exited")
        return replace(held, phase=Phase.EXITED, reason=crash, loads=()) if has_loaded else held


def test_one_that_ends_every_server_just_after_its_hook_has_failed() -> None:
    fleet = PoisonedFleet(5)
    fleet.scale("m:1", 3)
    fleet.run(5)
    fleet.attach("bad", "a:1")
    fleet.run(60)
    assert fleet.view("bad").state == "failed"
    assert fleet.running()


def poison(fleet: AttachingFleet, after_s: float) -> None:
    since: dict[str, float] = {}
    fleet.breaks = lambda start: (
        "bad" in fleet.loaded(start.name)
        and fleet.elapsed_s >= since.setdefault(start.name, fleet.elapsed_s) + after_s
    )


@pytest.mark.parametrize("after_s", [0, 10])
@pytest.mark.parametrize(("replicas", "machines"), [(1, 1), (3, 1), (2, 2)])
def test_those_that_came_with_one_that_ends_servers_later_are_cleared(
    replicas: int, machines: int, after_s: float
) -> None:
    fleet, aliases = AttachingFleet(6), ["a", "b", "c", "bad", "d", "e", "f"]
    fleet.scale(StartSpec("m:1", machines=machines), replicas)
    fleet.run(5)
    poison(fleet, after_s)
    for alias in aliases:
        fleet.attach(alias, "a:1")
    fleet.run(400)
    assert [each.alias for each in fleet.catalog.attachments.values() if not each.trusted] == ["bad"]
    ended = len(fleet.ended)
    fleet.run(300)
    assert len({each.replica_id for each in list(fleet.ended.values())[ended:]}) <= 1
    if len(fleet.routed("f")) < replicas or fleet.routed("bad"):
        fleet.run(60)
    assert [fleet.view(alias).state for alias in aliases] == [*["attached"] * 3, "failed", *["attached"] * 3]


@pytest.mark.parametrize("aliases", ["a", "abcd"])
def test_servers_that_all_crash_for_another_reason_cost_new_ones_a_trial_and_old_ones_nothing(
    aliases: str,
) -> None:
    fleet = serving(4)
    fleet.attach("old", "a:1")
    fleet.run(TRIAL_S + 3)
    for alias in aliases:
        fleet.attach(alias, "a:1")
    fleet.run(4)
    doomed = fleet.routed("old")
    fleet.breaks = lambda start: start.name in doomed
    fleet.run(1)
    fleet.fail_over()
    fleet.run(TRIAL_S - 2)
    assert len(fleet.routed("old")) == 4 and all(len(fleet.routed(alias)) == 1 for alias in aliases)
    fleet.run(TRIAL_S)
    assert all(len(fleet.routed(alias)) == 4 for alias in aliases)
