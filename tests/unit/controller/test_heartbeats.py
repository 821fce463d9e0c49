"""An agent tells how recent its orders are by pairing each echo with the oldest heartbeat that had none."""

from types import SimpleNamespace
from unittest.mock import Mock

from weightline.controller.sessions import agents
from weightline.net.channel import frame
from weightline.protocol.messages import Heartbeat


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
