"""The checks of one node's lasting trouble, on made-up records."""

import pytest

from tests.support.faults.checks.bystanders import false_silence, starts_held_up
from tests.support.faults.checks.history import History
from tests.support.faults.made_up import BODY, LIVE, call, start


@pytest.mark.parametrize(("refused_s", "violations"), [(8, 0), (15, 1)])
def test_starts_may_not_wait_long_for_an_agent_on_a_hung_disk(refused_s: int, violations: int) -> None:
    fault = {"kind": "fault", "action": "crash", "nodes": ["m0"], "began": 99, "at": 130}
    refused = [call(100 + second, "POST /v1/starts", body=BODY, status=503) for second in range(refused_s)]
    history = History([*refused, fault | {"hung_from": 100, "hung_until": 125}])
    assert len(list(starts_held_up(history))) == violations


@pytest.mark.parametrize(("paused", "violations"), [("m0", 0), ("m1", 1)])
def test_a_severed_link_makes_no_machine_silent(paused: str, violations: int) -> None:
    sever = {"kind": "fault", "action": "sever", "nodes": ["c0", "c1"], "began": 99, "at": 140}
    pause = {"kind": "fault", "action": "pause", "nodes": [paused], "began": 110, "at": 125}
    shown = call(120, LIVE, start("running", reason={"code": "machine_silent"}))
    history = History([shown, pause, sever | {"in_effect": 100, "deposing": 129}])
    assert len(list(false_silence(history))) == violations
