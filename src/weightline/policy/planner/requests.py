"""Copies that must exist whatever the demand: asked for by an operator, or the last of a broken origin."""

import math
from itertools import islice

from weightline.policy.planner.entities import Purpose, Stock
from weightline.policy.planner.ledger import Ledger
from weightline.policy.planner.masks import Mask, members, prefer, without
from weightline.policy.planner.value import Values
from weightline.policy.planner.warming import Warmer

_LAST_COPIES = 3
_LEAST_LAPSE_S = 3_600.0
_ASKED_VALUE = 1e6


class Requests:
    def __init__(self, ledger: Ledger, values: Values, warmer: Warmer) -> None:
        self._ledger = ledger
        self._fleet = ledger.fleet
        self._values = values
        self._warmer = warmer
        self._asked_on: dict[Stock, Mask] = {}
        self._met: dict[Stock, float] = {}
        self.standing: dict[Stock, None] = {}
        """Versions with a request or a protection in force."""

    def ask_on(self, stock: Stock, machines: Mask) -> None:
        self._asked_on[stock] = machines

    def forget_machines(self) -> None:
        self._asked_on.clear()

    def steer(self, stock: Stock, now: float) -> bool:
        """Returns whether copies are still missing."""
        return self._steer_machines(stock, now) | self._steer_count(stock, now)

    def _steer_machines(self, stock: Stock, now: float) -> bool:
        if stock not in self._asked_on:
            return False
        machines = self._asked_on[stock] if stock.startable else 0
        for fetch in list(stock.fetches.values()):
            if fetch.purpose is Purpose.ROLL and not fetch.waiting and not machines & fetch.host.bit:
                self._ledger.end_fetch(fetch, now)
        for index in members(machines & self._warmer.candidates(stock, even_slow=True)):
            if not self._ledger.effort.left:
                break
            self._warmer.begin(stock, 1 << index, Purpose.ROLL, math.inf, now)
        if not machines:
            del self._asked_on[stock]
        return bool(without(machines, stock.holders))

    def _steer_count(self, stock: Stock, now: float) -> bool:
        version = stock.version
        keep = asked = last = 0
        if version and not version.retired:
            keep, last = version.keep, _LAST_COPIES * version.origin_broken
            lapse_s = max(_LEAST_LAPSE_S, 20 * self._ledger.fetch_s(stock))
            if now - version.warm_requested_at < lapse_s:
                asked = version.warm or 0
        if not (keep or asked or last or stock in self.standing):
            return False
        self._protect(stock, max(keep, last))
        held = (stock.holders & self._fleet.staying).bit_count()
        if asked and held <= asked:
            self._values.expected[stock] = _ASKED_VALUE
        else:
            self._values.expected.pop(stock, None)
        if keep or asked or last:
            self.standing[stock] = None
        else:
            del self.standing[stock]
        if version and held >= asked:
            self._met[stock] = version.warm_requested_at
        unmet = version is not None and self._met.get(stock) != version.warm_requested_at
        wanted = max(keep, asked if unmet else 0)
        self._fetch(stock, wanted - held - (stock.incoming & self._fleet.staying).bit_count(), now)
        return held < wanted

    def _protect(self, stock: Stock, count: int) -> None:
        fleet = self._fleet
        held = stock.holders & fleet.staying or stock.holders
        chosen = sum(1 << index for index in islice(members(held & stock.protected), count))
        others = members(without(held, chosen))
        chosen |= sum(1 << index for index in islice(others, count - chosen.bit_count()))
        for index in members(chosen ^ stock.protected):
            self._ledger.set_protected(fleet.hosts[index], stock, bool(chosen >> index & 1))

    def _fetch(self, stock: Stock, missing: int, now: float) -> None:
        """Makes up the missing copies, or calls off those that are no longer asked for."""
        fleet, warmer = self._fleet, self._warmer
        idle = [f for f in stock.fetches.values() if f.purpose is Purpose.OPERATOR and not f.waiting]
        for fetch in idle[max(0, len(idle) + missing) :]:
            self._ledger.end_fetch(fetch, now)
        if missing <= 0 or not warmer.origin_has_room(stock):
            return
        candidates = warmer.candidates(stock, even_slow=True) & fleet.large_enough(stock.bytes)
        racks_used = 0
        for _ in range(missing):
            if not self._ledger.effort.left:
                return
            best = fleet.emptiest(prefer(without(candidates, fleet.cramped(stock)), warmer.suited(stock)))
            if not without(best, racks_used):
                racks_used = 0
            host = warmer.begin(stock, without(best, racks_used), Purpose.OPERATOR, math.inf, now)
            if host:
                candidates ^= host.bit
                racks_used |= fleet.rack(host.rack)
            elif best:
                fleet.rule_out_cramped(stock, best)
            else:
                return
