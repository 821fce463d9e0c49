"""Has this machine's servers gone by its deadline, whether or not any controller can be heard."""

from math import inf

from weightline.policy.agent.actions import ActionQueue, AnnounceLeave, KillServer
from weightline.policy.agent.events import DeadlineFound
from weightline.policy.agent.holdings import Holdings
from weightline.records.deadlines import DRAIN_DEADLINE, KILL_S, Deadline
from weightline.records.orders import Orders
from weightline.records.reasons import Code, Reason
from weightline.records.reports import ALIVE

ANNOUNCE_EVERY_S = 0.5
LAPSES_AFTER_S = 600.0
"""A machine that is still here so long after a deadline that it could not announce is not going away."""
AWAIT_ORDERS_S = 10.0
"""An agent that was down or paused waits so long to hear whether its drain has been called off."""
_PAUSE_S = 3.0
_REASON = Reason(Code.MACHINE_DEAD, "its agent stopped it, as its machine's time was up", DRAIN_DEADLINE)


class Deadlines:
    def __init__(self, holdings: Holdings, actions_due: ActionQueue, default_runtime: str | None) -> None:
        self.ordered: Deadline | None = None
        """The one that the catalog has."""
        self.unheard: dict[str, Deadline] = {}
        """By id, those that were set on this machine and that the catalog has yet to take."""
        self._holdings, self._actions_due, self._default_runtime = holdings, actions_due, default_runtime
        self._generation = 0
        self._announce_at = self._awaits_orders_until = self._advanced_at = -inf
        self._killed: set[str] = set()

    @property
    def earliest(self) -> Deadline | None:
        return min(filter(None, (self.ordered, *self.unheard.values())), key=_at, default=None)

    def found(self, event: DeadlineFound) -> None:
        if event.was_ordered:
            self.ordered, self._advanced_at = event.deadline, -inf
        else:
            self.unheard.setdefault(event.deadline.id, event.deadline)

    def obey(self, orders: Orders, now: float) -> None:
        before, told = self.ordered, orders.deadline and orders.deadline.shifted(now)
        if before and told and before.id == told.id:
            told = min(before, told, key=_at)
        elif before and self._generation not in (0, orders.generation):
            self.unheard[before.id] = before  # A restore has dropped it, and nobody has called it off.
        # Its own has passed through no other clock and no network.
        if (own := self.unheard.pop(orders.machine.notice, None)) and told and own.at < told.at:
            told = Deadline(told.id, own.at, own.within_s)
        self.ordered, self._generation = told, orders.generation
        self._awaits_orders_until, self._advanced_at = -inf, now

    def advance(self, now: float) -> None:
        for lapsed in [each.id for each in self.unheard.values() if now > each.at + LAPSES_AFTER_S]:
            del self.unheard[lapsed]
        if self.unheard and now >= self._announce_at:
            self._announce_at = now + ANNOUNCE_EVERY_S
            self._actions_due.add(AnnounceLeave(min(self.unheard.values(), key=_at).seen_from(now)))
        if (deadline := self._in_force(now)) is None or now < deadline.at - deadline.sigterm_s(0):
            return
        self._killed &= self._holdings.holds.keys()
        for name, hold in self._holdings.starts():
            if hold.start.serves_an_outside_server(self._default_runtime):
                continue
            if now >= deadline.at - deadline.sigterm_s(hold.start.rank):
                self._holdings.give_up(hold, _REASON)
            if now >= deadline.at - KILL_S and hold.phase in ALIVE and name not in self._killed:
                self._killed.add(name)
                self._actions_due.add(KillServer(name))

    def _in_force(self, now: float) -> Deadline | None:
        """While the deadline can still be kept, the wait for orders takes at most half of what is left."""
        if self.ordered and now > self._advanced_at + _PAUSE_S:
            spare_s = (self.ordered.at - KILL_S - now) / 2 if now < self.ordered.at else inf
            self._awaits_orders_until = now + min(AWAIT_ORDERS_S, spare_s)
        self._advanced_at = now
        if now < self._awaits_orders_until:
            return min(self.unheard.values(), key=_at, default=None)
        return self.earliest


def _at(deadline: Deadline) -> float:
    return deadline.at
