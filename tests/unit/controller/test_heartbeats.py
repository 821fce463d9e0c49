"""What an agent makes of the echoes of its heartbeats, and a starved controller of missing ones."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tests.support.agent.scene import SPEC
from weightline.controller.clock import TICK_S, Clock
from weightline.controller.sessions import agents
from weightline.controller.sessions.agents import AgentSessions
from weightline.controller.sessions.relay import Relay
from weightline.net.channel import frame
from weightline.policy.telemetry import FAILOVER_S, Telemetry
from weightline.protocol.messages import Heartbeat, Hello
from weightline.records.reports import Presence


def test_heartbeats_that_an_unfit_controller_has_let_pass_are_echoed_as_stale_before_the_next():
    health, sent = Mock(still_s=0.0, starting=False), []
    sessions = agents.AgentSessions(
        SimpleNamespace(awake_s=0.0, listening_s=0.0), Mock(), health, Mock(), Mock()
    )
    session = sessions._sessions["m0"] = agents._Session("m0", Mock(send_framed=sent.append))
    for health.fit in (True, False, False):
        sessions._receive(session, Heartbeat())
    assert sent == [frame(Heartbeat())]
    health.fit = True
    for _ in range(2):
        sessions._receive(session, Heartbeat())
    assert sent[1:] == [frame(Heartbeat(stale=True))] * 2 + [frame(Heartbeat())] * 2


@pytest.mark.parametrize("turn_s", [TICK_S, 0.4])
@pytest.mark.parametrize(
    ("unheard", "denied_share", "silent"),
    [
        (1, 0.98, 1),
        (3, 0.98, 3),
        (4, 0.98, 4),
        (10, 0.98, 10),
        (10, 0.98, 0),
        (1, 0.0, 0),
    ],
    ids=[
        "one is gone",
        "three are gone",
        "four are gone",
        "all are gone",
        "it is behind with all",
        "it was paused",
    ],
)
def test_it_notices_a_silent_machine_in_time_but_blames_none_for_itself(
    unheard, denied_share, silent, turn_s
):
    host = SimpleNamespace(now=0.0, time=lambda: host.now, monotonic=lambda: host.now)
    clock, relay = Clock(lambda: denied_share * host.now, host), Mock()
    sessions = AgentSessions(clock, Mock(members=()), Mock(), relay, Mock())
    clock.hears_fleet = lambda: sessions.few_are_late(0)
    machines = [f"m{number}" for number in range(10)]
    while host.now < 4:
        for name in machines[unheard if host.now else 0 :]:
            sessions._mark_heard(name)
        if silent > agents.FEW_LATE or not host.now:
            clock.passed_on_s = clock.listening_s  # Its proxies echo that, but only at first if they lag.
        host.now += turn_s if denied_share else 60
        clock.tick()
        sessions.tick()
    assert sum(call.args[1] is Presence.SILENT for call in relay.pass_presence.call_args_list) == silent


@pytest.mark.parametrize("machines", [2, 10])
@pytest.mark.parametrize("waits_s", [[6.0], [60.0, 60.0], [3.0, 3.0, 3.0]])
def test_long_waits_for_a_core_silence_nobody(machines, waits_s):
    """Its proxies wait too, so the heartbeats that were sent meanwhile may come only some turns later."""
    host = SimpleNamespace(now=0.0, time=lambda: host.now, monotonic=lambda: host.now)
    clock, relay = Clock(lambda: host.now, host), Mock()
    sessions = AgentSessions(clock, Mock(members=()), Mock(), relay, Mock())
    clock.hears_fleet = lambda: sessions.few_are_late(0)
    for number in range(machines):
        sessions._mark_heard(f"m{number}")
    for wait_s in waits_s:
        host.now += wait_s
        clock.tick()
        sessions.tick()
    assert {call.args[1] for call in relay.pass_presence.call_args_list} == {Presence.HEARD}


@pytest.mark.parametrize(("on_record", "counts"), [(None, True), ("this", True), ("another", False)])
def test_all_controllers_hear_of_an_agent_that_waits_to_be_registered(on_record, counts):
    clock, relay = SimpleNamespace(awake_s=0.0, listening_s=0.0), Mock()
    catalog = Mock(state=Mock(machines={"m0": Mock(process_id=on_record)} if on_record else {}))
    sessions = AgentSessions(clock, catalog, Mock(still_s=0.0, starting=True), relay, Mock())
    session = agents._Session("m0", Mock())
    for message in (Heartbeat(), Hello("this", 0, 0, SPEC), Heartbeat()):
        sessions._receive(session, message)
    assert not relay.pass_in_line.called
    clock.awake_s += 1.5
    sessions._receive(session, Heartbeat())
    assert relay.pass_in_line.call_count == counts


async def test_the_relay_tells_the_telemetry_who_is_in_line():
    telemetry, mesh = Telemetry(), Mock()
    relay = Relay(Mock(listening_s=FAILOVER_S - 1), mesh, telemetry)
    telemetry.expect("m0", 0)
    relay.pass_in_line("m0")
    relay._flush()
    telemetry.tick(FAILOVER_S)
    assert telemetry.presence("m0") is Presence.UNKNOWN
    assert mesh.send_to_others.call_args.args[0].in_line == ("m0",)
