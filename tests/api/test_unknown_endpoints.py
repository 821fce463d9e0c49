"""The endpoints of a restored deployment whose replicas may have moved since the backup."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from tests.policy.scheduler.test_restored_deployments import restored
from tests.support.scheduling import Fleet
from weightline.controller.api.deployments import _refuse_if_unknowable
from weightline.records.reasons import WeightlineError


def test_no_empty_list_is_given_while_any_machine_has_yet_to_enrol():
    fleet = Fleet(3)
    fleet.publish("a:1")
    fleet.scale("a:1", 0)
    state, api = fleet.catalog, SimpleNamespace(state=fleet.catalog)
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
        _refuse_if_unknowable(SimpleNamespace(state=state), "chat")


@pytest.mark.xfail(strict=True, reason="restore_lists_dead_endpoints: the backup's records are believed")
def test_no_list_is_given_before_todays_replicas_could_be_adopted():
    fleet, _ = restored()
    fleet.run(0.25)
    with pytest.raises(WeightlineError):
        _refuse_if_unknowable(SimpleNamespace(state=fleet.catalog), "chat")
