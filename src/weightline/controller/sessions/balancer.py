"""Handing agents on to controllers that have too few, a few at a time and only while all is calm."""

from weightline.catalog.catalog import Catalog
from weightline.controller.clock import Clock
from weightline.controller.health import Health
from weightline.controller.mesh import Mesh
from weightline.controller.sessions.agents import AgentSessions
from weightline.policy.balance import surplus_of
from weightline.policy.telemetry import Telemetry

CALM_S = 3.0
"""No agent is moved until the leader and the controllers in service have been the same for this long."""
MOVES_A_TICK = 20
"""How many agents are asked to move in one tick. Each move costs up to two handshakes."""


class Balancer:
    """Asks some of this controller's agents to move when it has more than its share."""

    def __init__(
        self,
        clock: Clock,
        catalog: Catalog,
        mesh: Mesh,
        health: Health,
        sessions: AgentSessions,
        telemetry: Telemetry,
    ) -> None:
        self._clock = clock
        self._catalog = catalog
        self._mesh = mesh
        self._health = health
        self._sessions = sessions
        self._telemetry = telemetry
        self._situation: object = None
        self._changed_s = 0.0

    def tick(self) -> None:
        mesh, fence, awake_s = self._mesh, self._catalog.fence, self._clock.awake_s
        serving = {
            member.name: member.address
            for member in self._catalog.members
            if member.name == mesh.name
            or (mesh.is_in_touch_with(member.name) and mesh.pulses[member.name].fit)
        }
        situation = serving, fence and fence.epoch
        if situation != self._situation or not self._health.fit or self._health.still_s > CALM_S / 3:
            self._situation, self._changed_s = situation, awake_s
        count, address = 0, ""
        if fence and mesh.name in serving and awake_s - self._changed_s >= CALM_S:
            agents = {name: self._telemetry.count_claimed(name) for name in serving}
            count, taker = surplus_of(mesh.name, agents, fence.leader, sum(agents.values()))
            address = serving[taker]
        self._sessions.hand_on(min(count - self._sessions.leaving, MOVES_A_TICK), address)
