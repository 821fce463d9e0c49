"""Whether this controller hears enough of the others to tell a silent machine from its own deafness."""

from weightline.catalog.catalog import Catalog
from weightline.controller.clock import Clock
from weightline.controller.mesh import Mesh
from weightline.policy.telemetry import Telemetry

DEAF_AFTER_S = 1.0
"""Controllers notice at slightly different times that one has come or gone."""
NOTICE_AFTER_S = 5.0


class Hearing:
    """Agents leave any controller that the leader does not hear.

    So the leader hears every machine that is well if it hears a quorum, and a follower does if it hears all
    whom the leader hears. Any other controller calls no machine silent.
    """

    def __init__(self, clock: Clock, catalog: Catalog, mesh: Mesh, telemetry: Telemetry) -> None:
        self._clock = clock
        self._catalog = catalog
        self._mesh = mesh
        self._telemetry = telemetry
        self._heard_all_s = 0.0
        self._unheard_since: dict[tuple[str, str], float] = {}
        """Each controller, with one that it does not hear although another does."""

    def hears_quorum(self, name: str) -> bool:
        """Whether this controller, or one that it hears, is known to hear a quorum, itself included."""
        return len(self._heard_by(name)) >= self._catalog.replica.quorum

    def tick(self) -> None:
        mesh, awake_s = self._mesh, self._clock.awake_s
        heard = {name: self._heard_by(name) for name in self._heard_by(mesh.name)}
        running = set().union(*heard.values())
        leader = self._catalog.fence.leader if self._catalog.fence else mesh.name
        if self.hears_quorum(mesh.name) and heard.get(leader, running) <= heard[mesh.name]:
            self._heard_all_s = awake_s
        # Without an image it turns agents away, and they take a while to come back.
        deaf = awake_s - self._heard_all_s > DEAF_AFTER_S or not self._catalog.loaded
        self._telemetry.set_deaf(deaf, self._clock.listening_s)
        pairs = ((name, other) for name, others in heard.items() for other in running - others)
        self._unheard_since = {pair: self._unheard_since.get(pair, awake_s) for pair in pairs}

    def notices(self) -> list[str]:
        addresses = {member.name: member.address for member in self._catalog.members}
        return [
            f"{name} does not hear {other}; check that {other} can reach it at {addresses[name]}"
            for (name, other), since_s in sorted(self._unheard_since.items())
            if self._clock.awake_s - since_s > NOTICE_AFTER_S and name in addresses
        ]

    def _heard_by(self, name: str) -> set[str]:
        mesh, members = self._mesh, {member.name for member in self._catalog.members}
        if name == mesh.name:
            return {name, *filter(mesh.hears, members)}
        return {name, *members.intersection(mesh.pulses[name].hears if name in mesh.pulses else members)}
