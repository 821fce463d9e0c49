"""The endpoints of a restored deployment whose replicas may have moved since the backup."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.support.policy.deployments import restored
from tests.support.policy.scheduling import Fleet
from weightline.controller.api.endpoints import _refuse_if_unknowable
from weightline.controller.api.render import Renderer
from weightline.records import commands
from weightline.records.machines import Enrolment
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Holding, Phase
from weightline.records.starts import StartSpec


def api_of(fleet):
    core = SimpleNamespace(
        catalog=SimpleNamespace(state=fleet.catalog), telemetry=None, monotonic=lambda: fleet.now
    )
    return SimpleNamespace(state=fleet.catalog, render=Renderer(core))


def test_no_empty_list_is_given_while_any_machine_has_yet_to_enrol():
    fleet = Fleet(3)
    fleet.publish("a:1")
    fleet.scale("a:1", 0)
    state, api = fleet.catalog, api_of(fleet)
    state.apply(replace(state.deployments["chat"], restored=True))
    _refuse_if_unknowable(api, "chat")
    state.apply(replace(state.enrolments["m1"], credential=None))
    for name in ("chat", "made since the backup"):
        with pytest.raises(WeightlineError, match="such as m1"):
            _refuse_if_unknowable(api, name)
    state.apply(replace(state.deployments["chat"], restored=False))
    _refuse_if_unknowable(api, "chat")


def test_setting_a_count_does_not_make_the_replicas_known():
    fleet = Fleet(3)
    fleet.publish("a:1")
    fleet.scale("a:1", 0)
    state = fleet.catalog
    state.apply(replace(state.enrolments["m1"], credential=None))
    state.apply(replace(state.deployments["chat"], replicas=2))
    with pytest.raises(WeightlineError, match="such as m1"):
        _refuse_if_unknowable(api_of(fleet), "chat")


def test_no_list_is_given_before_todays_replicas_could_be_adopted():
    fleet, late = restored()
    api = api_of(fleet)
    fleet.run(1)
    held = Holding("s-today", 1, StartSpec("a:2", 1), (0,), Phase.READY, deployment="chat")
    fleet.restore(late)
    fleet.report(late, held)
    fleet.submit(commands.AdoptServers(late, (held,)))
    while not fleet.running():
        with pytest.raises(WeightlineError, match="restored"):
            _refuse_if_unknowable(api, "chat")
        fleet.run(0.25)
    _refuse_if_unknowable(api, "chat")


def test_a_wrong_clock_does_not_end_the_refusal(monkeypatch):
    fleet, _ = restored()
    monkeypatch.setattr("time.time", lambda: fleet.now + 60)
    with pytest.raises(WeightlineError, match="restored"):
        _refuse_if_unknowable(api_of(fleet), "chat")


def test_the_refusal_ends_even_if_no_leader_ends_it():
    fleet, _ = restored()
    api = api_of(fleet)
    with pytest.raises(WeightlineError, match="restored"):
        _refuse_if_unknowable(api, "chat")
    fleet.now += 60
    _refuse_if_unknowable(api, "chat")


def test_a_machine_that_enrolled_after_a_lost_clusters_backup_may_have_the_replicas():
    fleet = Fleet(1)
    state = fleet.catalog
    state.apply(later := Enrolment("later", None, released_key="key", unheard=True))
    with pytest.raises(WeightlineError, match="such as later"):
        _refuse_if_unknowable(api_of(fleet), "made since the backup")
    state.apply(replace(later, revoked=("key",), unheard=False))
    _refuse_if_unknowable(api_of(fleet), "made since the backup")


@pytest.mark.parametrize("is_dead", [True, False])
def test_so_may_one_that_was_dead_or_had_yet_to_register_at_that_backup(is_dead):
    fleet = Fleet(2)
    name = "m1" if is_dead else "unregistered"
    if is_dead:
        fleet.submit(commands.DeclareDead((name,)))
    fleet.catalog.apply(Enrolment(name, None, released_key="key", unheard=True))
    fleet.fail_over(rebuilt=True)
    with pytest.raises(WeightlineError, match=f"such as {name}"):
        _refuse_if_unknowable(api_of(fleet), "made since the backup")
    assert any(each.startswith(name) and "must enrol" in each for each in fleet.scheduler.liveness.notices())
    fleet.submit(commands.DeclareDead((name,)))
    _refuse_if_unknowable(api_of(fleet), "made since the backup")
    assert not fleet.scheduler.liveness.notices()
