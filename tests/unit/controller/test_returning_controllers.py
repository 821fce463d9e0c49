"""A controller that has restarted no longer has the agents that it had."""

from unittest.mock import Mock

from weightline.controller.mesh import Mesh
from weightline.controller.messages import AgentNews
from weightline.controller.sessions.relay import Relay
from weightline.policy.telemetry import Telemetry
from weightline.records.reports import Presence


def test_its_former_agents_are_not_heard_between_its_connection_and_its_first_message():
    clock, changes = Mock(awake_s=0.0, listening_s=0.0), []
    telemetry = Telemetry(lambda _machine, presence: changes.append(presence))
    mesh = Mesh("c1", Mock(), Mock(), clock, Mock(barred=()), Mock())
    relay = Relay(clock, mesh, telemetry)
    mesh.on_message = relay.receive

    def connect(*agents: str) -> Mock:
        (channel := Mock()).peer.name = "c0"
        mesh.accept(channel)
        relay.tick()
        channel.on_message(AgentNews(whole=True, arrived=agents))
        return channel

    connect("m0").on_close()
    clock.awake_s = clock.listening_s = 2.0
    relay.tick()
    assert changes == [Presence.HEARD, Presence.UNKNOWN]
    connect()
    assert changes == [Presence.HEARD, Presence.UNKNOWN]
