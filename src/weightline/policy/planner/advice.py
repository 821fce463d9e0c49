"""Turns the planner's view of a machine into what its agent is told."""

from itertools import islice

from msgspec.structs import replace

from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import MachineEntry, VersionState
from weightline.policy.planner.value import Values
from weightline.policy.planner.work_budget import MACHINE
from weightline.records.guidance import Wants

_LEISURELY_EFFORT = 4_000
_NOTHING = Wants()


class Advisor:
    def __init__(self, ledger: CopyIndex, values: Values, by_value: bool) -> None:
        self._ledger = ledger
        self._values = values
        self._by_value = by_value
        self._sent: dict[MachineEntry, Wants] = {}

    def start_over(self) -> None:
        self._sent.clear()
        for host in self._ledger.fleet.by_name.values():
            busy = host.fetches or host.rereads or host.protected
            (self._ledger.redirected if busy else self._ledger.outdated)[host] = None

    def forget(self, host: MachineEntry) -> None:
        self._sent.pop(host, None)

    def changes(self, allowance: int, now: float) -> dict[str, Wants]:
        """What does not fit in the allowance of effort waits for the next call."""
        ledger, effort = self._ledger, self._ledger.effort
        limit = effort.spent + allowance
        changes = {}
        for queue, most in (ledger.redirected, allowance), (ledger.outdated, _LEISURELY_EFFORT):
            effort.allow(min(most, limit - effort.spent))
            for host in list(islice(queue, most // MACHINE)):
                if not effort.left:
                    break
                effort.spent += MACHINE
                ledger.redirected.pop(host, None)
                outdated = host in ledger.outdated
                ledger.outdated.pop(host, None)
                wants = self._wants(host, outdated, now)
                if wants != self._sent.get(host, _NOTHING):
                    changes[host.name] = self._sent[host] = wants
        return changes

    def _wants(self, host: MachineEntry, outdated: bool, now: float) -> Wants:
        reread = tuple([stock.name for stock in host.rereads])
        protect = tuple([stock.name for stock in host.protected])
        sent = self._sent.get(host)
        if sent and not (outdated or host.fetches or sent.fetch) and protect == sent.protect:
            # Nothing is about to be evicted, so the old ranking will do.
            return replace(sent, reread=reread)
        values = self._values
        order = values.eviction_order(host, now) if self._by_value else []
        incoming = sum([stock.room_bytes for stock in host.fetches])
        values.expect_to_lose(host, values.victims(host, order, incoming) or [] if incoming else [])
        worth = max((fetch.worth for fetch in host.fetches.values() if not fetch.waiting), default=0.0)
        if worth and not self._by_value:
            order = list(host.held)
        return Wants(
            fetch=tuple([stock.name for stock in host.fetches]),
            reread=reread,
            evict=tuple([stock.name for stock in order]),
            evict_for_warming=self._allowance(host, order, worth, now),
            protect=protect,
        )

    def _allowance(self, host: MachineEntry, order: list[VersionState], worth: float, now: float) -> int:
        if not worth:
            return 0
        cheaper = sum(self._values.of_copy(stock, now) < worth for stock in order)
        # Booking the victims raised their value, which must not undo the decision to evict them.
        return max(cheaper, order.index(host.leaving[-1]) + 1 if host.leaving else 0)
