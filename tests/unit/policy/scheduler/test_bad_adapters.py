"""However late an attachment does its harm, the base model goes on serving."""

import pytest
from msgspec.structs import replace

from tests.support.policy import attaching
from tests.support.policy.attaching import CHAT, AttachingFleet
from weightline.policy.agent.restarts import DOWN
from weightline.policy.scheduler.attachments.trials import TRIAL_S
from weightline.records import commands
from weightline.records.loads import HOOK_FAILED, Load, Step, Wanted
from weightline.records.machines import Duty
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Holding, Phase
from weightline.records.starts import Start


class HesitantFleet(AttachingFleet):
    """As a real agent does, it reports a server as down, with no loads, before it reports its end."""

    def _holding(self, start: Start) -> Holding:
        held = super()._holding(start)
        if held.phase is Phase.EXITED and held.reason and start.is_serving:
            return replace(held, phase=Phase.STARTING, reason=replace(held.reason, cause=DOWN), loads=())
        return held


def trusting(size: int, replicas: int | None, aliases: tuple[str, ...] = ("bad",)) -> AttachingFleet:
    fleet = HesitantFleet(size + 2)
    fleet.scale("m:1", size)
    fleet.run(5)
    for machine in fleet.catalog.machines:
        fleet.hold(machine, "a:1")
    for alias in aliases:
        fleet.attach(alias, "a:1", replicas)
    fleet.run(2 * TRIAL_S)
    return fleet


def fewest_serving(fleet: AttachingFleet, seconds: float) -> int:
    counts = []
    fleet.run(seconds, lambda: counts.append(sum(each.is_serving for each in fleet.running())))
    return min(counts)


def crash(fleet: AttachingFleet, *replicas: str) -> None:
    fleet.breaks = lambda start: start.name in replicas


@pytest.mark.parametrize(("size", "replicas"), [(2, 1), (3, 1), (3, 2)])
def test_one_that_begins_to_end_servers_late_does_not_go_round_them(size: int, replicas: int) -> None:
    fleet = trusting(size, replicas)
    fleet.breaks = lambda start: "bad" in fleet.loaded(start.name)
    assert fewest_serving(fleet, 200) >= 1
    assert fleet.view("bad").state == "failed" and len(fleet.ended) <= 7


@pytest.mark.parametrize("aliases", [("bad",), ("a", "bad", "c")])
def test_one_that_passes_every_trial_is_kept_from_one_replica(aliases: tuple[str, ...]) -> None:
    fleet, fewest = trusting(3, None, aliases), []
    for _ in range(6):
        crash(fleet, *fleet.routed("bad"))
        fewest.append(fewest_serving(fleet, 5 * TRIAL_S))
    assert min(fewest[1:]) >= 1
    assert len(fleet.routed("bad")) == 2 and fleet.view("bad").reason.cause == "on_trial"
    fleet.attach("bad", "a:1")
    fleet.run(3)
    assert len(fleet.routed("bad")) == 3


def test_one_that_has_ended_every_replica_in_turn_never_does_again() -> None:
    fleet = trusting(3, None)
    fleet.loads = lambda _: True
    for replica in fleet.routed("bad"):
        crash(fleet, replica)
        fleet.run(2)
    fleet.loads = lambda _: False
    fleet.run(10 * TRIAL_S)
    crash(fleet, *fleet.routed("bad"))
    assert fewest_serving(fleet, TRIAL_S) >= 1


def test_one_that_hangs_servers_does_not_move_to_the_last() -> None:
    fleet = trusting(3, 1)
    for _ in range(10):
        fleet.unhealthy.update(fleet.routed("bad"))
        assert fewest_serving(fleet, 1) >= 1


def test_the_first_end_in_a_hook_is_followed_by_a_pause() -> None:
    fleet = trusting(4, None, ())
    fleet.breaks = lambda start: any(x.step is Step.LOADING for x in fleet.held.get(start.name, {}).values())
    fleet.attach("bad", "a:1", 1)
    fleet.run(5)
    assert len(fleet.ended) == 1


def test_crashes_that_other_replicas_outlive_cost_it_nothing() -> None:
    fleet = trusting(3, None, ("good",))
    for _ in range(4):
        crash(fleet, fleet.running()[-1].name)
        fleet.run(TRIAL_S / 2)
        assert len(fleet.routed("good")) == 3
        fleet.run(TRIAL_S)


def test_the_servers_that_it_ends_do_not_count_against_their_release() -> None:
    fleet = trusting(1, None, ())
    fleet.breaks = lambda start: "bad" in fleet.loaded(start.name)
    fleet.attach("bad", "a:1")
    fleet.run(30)
    deployment = fleet.catalog.deployments["chat"]
    assert len(fleet.ended) == 3 and not (deployment.rounds or deployment.crashes or deployment.failures)


def test_after_one_crash_a_sound_server_still_hands_its_adapter_to_the_last_replica():
    fleet = AttachingFleet(2)
    fleet.scale("m:1", 2, max_unavailable=1)
    fleet.run(5)
    fleet.attach("sql", "a:1", 1)
    fleet.run(40)
    crash(fleet, *fleet.routed("sql"))
    fleet.run(40)
    (holder,) = fleet.routed("sql")
    fleet.submit(commands.SetDuty((fleet.catalog.starts[holder].machine,), Duty.CORDONED))
    fleet.submit(commands.StopStarts((holder,)))
    fleet.run(20)
    assert len(fleet.routed("sql")) == 1


def test_a_release_that_crashes_on_a_trusted_adapter_halts():
    fleet = AttachingFleet(3)
    fleet.scale("m:1", 1)
    fleet.run(5)
    fleet.attach("sql", "a:1")
    fleet.run(40)
    served = fleet.routed("sql")
    fleet.breaks = lambda start: start.spec.version == "m:2" and start.name in fleet.routed("sql")
    fleet.scale("m:2", 1)
    fleet.run(200)
    assert fleet.catalog.deployments["chat"].halted and served.items() <= fleet.routed("sql").items()


def test_a_server_that_is_stopped_over_another_hook_counts_against_no_adapter():
    class RefusingFleet(AttachingFleet):
        def _holding(self, start: Start) -> Holding:
            held = super()._holding(start)
            stopped = Reason(Code.NOT_READY, "the server was stopped over m:2", HOOK_FAILED)
            return replace(held, reason=stopped) if self.breaks(start) else held

    fleet = RefusingFleet(2)
    fleet.scale("m:1", 2)
    fleet.run(5)
    fleet.attach("sql", "a:1")
    fleet.run(3)
    crash(fleet, fleet.running()[0].name)
    fleet.run(4)
    assert len(fleet.routed("sql")) == 2 and fleet.view("sql").reason is None


def test_one_whose_hook_met_a_server_that_another_had_ended_is_next_tried_alone():
    class HookedFleet(AttachingFleet):
        def _next(self, start: Start, wanted: Wanted, load: Load) -> Load:
            if wanted.name == "sound" and load.step is Step.LOADING and "bad" in self.loaded(start.name):
                return Load(*load.key, Step.GONE, Reason(Code.NOT_READY, "it hung up", HOOK_FAILED))
            return super()._next(start, wanted, load)

    fleet = HookedFleet(1)
    fleet.scale("m:1", 1)
    fleet.run(5)
    fleet.hold("m0", "a:1")
    began_s: dict[int, float] = {}
    fleet.delays = lambda _, load: (
        (load.name, load.step) == ("sound", Step.LOADING)
        and fleet.elapsed_s < began_s.setdefault(load.serial, fleet.elapsed_s) + 2
    )
    fleet.breaks = lambda start: "bad" in fleet.loaded(start.name)
    for alias in ("bad", "sound"):
        fleet.attach(alias, "a:1")
    fleet.run(3 * TRIAL_S)
    assert fleet.catalog.attachments[CHAT.attachment("sound")].trusted


@pytest.mark.parametrize("is_from_080", [False, True])
def test_a_trusted_one_whose_hook_fails_beside_a_suspect_is_cleared_by_its_trial(monkeypatch, is_from_080):
    """Otherwise it would stay on trial for good, and no other suspect could be tried on its replica."""
    monkeypatch.setattr(attaching, "REFUSAL", Reason(Code.SERVER_EXITED, "it exited", HOOK_FAILED))
    fleet = trusting(1, None, ("good",))
    for alias in ("new", "newer"):
        fleet.attach(alias, "a:1")
    fleet.run(3)
    (first,) = fleet.routed("new")
    fleet.refuses = lambda _, wanted: wanted.name == "good"
    crash(fleet, first)
    while not fleet.catalog.attachments[CHAT.attachment("good")].kills:
        fleet.run(0.5)
        assert len(fleet.ended) < 5
    fleet.refuses = lambda *_: False
    good = fleet.catalog.attachments[CHAT.attachment("good")]
    assert good.company
    if is_from_080:
        fleet.scheduler._cache.write(replace(good, trusted=True))
        fleet.run(1)
        fleet.fail_over()
    fleet.run(4 * TRIAL_S)
    assert not any(each.is_suspect(fleet.now) for each in fleet.catalog.attachments.values())
    assert fleet.routed("good") and fleet.routed("new")
