"""Whether this controller is any use to an agent."""

import logging
import math

from weightline.catalog.catalog import Catalog
from weightline.controller.clock import Clock
from weightline.controller.mesh import Mesh
from weightline.records.reasons import Code, WeightlineError

BEHIND_S = 1.0
UNHEARD_S = 1.5
ISOLATED_S = 3.0
STARTING_GRACE_S = 1.5
HOLD_CALLS_S = 6.0
HOLD_CALLS_IN_OUTAGE_S = 1.0

log = logging.getLogger(__name__)


class Health:
    """Unfit means that another controller would do better.

    While the whole catalog is down everyone stays fit, so that an election causes no storm of reconnections.
    """

    def __init__(self, clock: Clock, catalog: Catalog, mesh: Mesh) -> None:
        self.fit = False
        self.starting = True
        """No controller has an image yet, so agents may as well wait here as pay for another handshake."""
        self._all_starting_s = 0.0
        self._clock = clock
        self._catalog = catalog
        self._mesh = mesh
        self._slow = False
        self._position = 0, 0
        """The image's generation and revision. Each generation counts its revisions afresh."""
        self._advanced_s = 0.0
        self._advanced_at = -math.inf
        self._goal = 0, 0
        self._goal_set_s = 0.0

    @property
    def still_s(self) -> float:
        """Since the image last advanced."""
        return self._clock.awake_s - self._advanced_s

    @property
    def hold_calls_s(self) -> float:
        """A call outlasts a failover. Holding it in a longer outage would only pile calls up,
        and the callers of a slow controller are better off with another.

        On a starved host a call that would succeed takes longer, and one that fails is sent again.
        """
        in_outage = self._clock.monotonic() - self._advanced_at >= ISOLATED_S
        briefly_s = min(HOLD_CALLS_IN_OUTAGE_S * self._clock.stretch, HOLD_CALLS_S)
        return briefly_s if in_outage or self._slow else HOLD_CALLS_S

    def refuse_if_others_serve(self) -> None:
        """Holding a call here would only keep its caller from the controllers that have the catalog."""
        mesh = self._mesh
        if not self._catalog.loaded and any(p.fit and mesh.hears(name) for name, p in mesh.pulses.items()):
            message = f"{mesh.name} is catching up, and other controllers serve; ask one of them"
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "ask_another")

    def tick(self) -> None:
        catalog, mesh, awake_s = self._catalog, self._mesh, self._clock.awake_s
        position = catalog.generation, catalog.revision
        if position != self._position:
            self._position, self._advanced_s = position, awake_s
            self._advanced_at = self._clock.monotonic()
        # An image that is not loaded may be of an earlier generation than its controller's disk.
        images = (pulse for name, pulse in mesh.pulses.items() if pulse.loaded and mesh.hears(name))
        ahead = max(((pulse.replica.generation, pulse.revision) for pulse in images), default=(0, 0))
        if position >= self._goal or ahead < self._goal:
            self._goal, self._goal_set_s = ahead, awake_s
        behind = awake_s - self._goal_set_s > BEHIND_S
        leader = catalog.fence.leader if catalog.fence else mesh.name
        unheard = mesh.unheard_by_s(leader) - self.still_s > UNHEARD_S and self.still_s < BEHIND_S
        in_minority = 2 * sum(mesh.hears(member.name) for member in catalog.members) <= len(catalog.members)
        if any(pulse.loaded for name, pulse in mesh.pulses.items() if mesh.hears(name)):
            # Only a controller that started along with the others is about to have an image too.
            self._all_starting_s = self._all_starting_s or -STARTING_GRACE_S
        elif not in_minority:
            self._all_starting_s = awake_s
        if catalog.replica.is_passed_over:
            self._all_starting_s = -STARTING_GRACE_S
        self.starting = not catalog.loaded and awake_s - self._all_starting_s < STARTING_GRACE_S
        self._slow = mesh.name in catalog.slow
        faults = {
            "it has no image": not catalog.loaded,
            "its commits are slow": self._slow,
            "its image is behind": behind,
            "the leader does not hear it": unheard,
            "it is cut off from the majority": in_minority and self.still_s > ISOLATED_S,
        }
        fault = next(filter(faults.get, faults), None)
        if fault and self.fit:
            log.warning("sending agents to other controllers, because %s", fault)
        elif not fault and not self.fit:
            log.info("serving agents")
        self.fit = fault is None
