"""Copies that must exist whatever the demand: asked for by an operator, or the last of a broken origin."""

import math
from itertools import chain, islice
from typing import NamedTuple

from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import Purpose, VersionState
from weightline.policy.planner.masks import Mask, members, prefer, without
from weightline.policy.planner.value import Values
from weightline.policy.planner.warming import Warmer
from weightline.records.units import format_bytes

_LAST_COPIES = 3
_LEAST_LAPSE_S = 3_600.0
_ASKED_VALUE = 1e6
_MOST_NOTICES = 10


class _InForce(NamedTuple):
    """Counts of copies."""

    keep: int = 0
    asked: int = 0
    last: int = 0
    """To be kept because the origin has lost the version."""


class Requests:
    """Fetches and protects the copies that operators, rolls and a damaged origin call for."""

    def __init__(self, ledger: CopyIndex, values: Values, warmer: Warmer) -> None:
        self._ledger = ledger
        self._fleet = ledger.fleet
        self._values = values
        self._warmer = warmer
        self._asked_on: dict[VersionState, Mask] = {}
        self._met: dict[VersionState, float] = {}
        self.standing: dict[VersionState, None] = {}
        """Versions with a request or a protection in force."""

    def ask_on(self, stock: VersionState, machines: Mask) -> None:
        self._asked_on[stock] = machines

    def forget_machines(self) -> None:
        self._asked_on.clear()

    def forget(self, machine: Mask) -> None:
        self._asked_on = {stock: without(mask, machine) for stock, mask in self._asked_on.items()}

    def version_changed(self, stock: VersionState, now: float) -> None:
        if any(self._in_force(stock, now)):
            self.standing[stock] = None

    def protect_all(self, now: float) -> None:
        """For a scheduler that has not been steering: a standby, or one that is about to lead."""
        for stock in list(self.standing):
            in_force = self._in_force(stock, now)
            self._protect(stock, in_force)
            if not any(in_force):
                self._drop(stock)

    def notices(self, now: float) -> list[str]:
        """Names the requests for more copies than there is room for."""
        found = (self._shortage(stock, self._in_force(stock, now)) for stock in self.standing)
        return list(islice(filter(None, found), _MOST_NOTICES))

    def _shortage(self, stock: VersionState, in_force: _InForce) -> str | None:
        fleet, wanted = self._fleet, max(in_force.keep, in_force.asked)
        room = (stock.holders & fleet.staying).bit_count()
        if room >= wanted:
            return None
        others = without(fleet.staying & fleet.not_known_cramped((stock,)), stock.holders)
        roomy = (i for i in members(others) if fleet.hosts[i].has_room((stock,)))
        room += len(list(islice(roomy, wanted - room)))
        if room >= wanted:
            return None
        return (
            f"copies of {stock.name} ({format_bytes(stock.room_bytes)}): {wanted} asked for, but there "
            f"is room on {room} of {fleet.staying.bit_count()} machines; ask for fewer with "
            "`weightline warm`, or keep fewer of other versions"
        )

    def steer(self, stock: VersionState, now: float) -> bool:
        """Returns whether copies are still missing."""
        return self._steer_machines(stock, now) | self._steer_count(stock, now)

    def _steer_machines(self, stock: VersionState, now: float) -> bool:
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

    def _in_force(self, stock: VersionState, now: float) -> _InForce:
        version = stock.version
        if version is None or version.purged:
            return _InForce()
        last = _LAST_COPIES * version.origin_broken
        if version.retired:
            return _InForce(last=last)
        lapsed = now - version.warm_requested_at >= max(_LEAST_LAPSE_S, 20 * self._ledger.fetch_s(stock))
        return _InForce(version.keep, 0 if lapsed else version.warm or 0, last)

    def _steer_count(self, stock: VersionState, now: float) -> bool:
        in_force = keep, asked, last = self._in_force(stock, now)
        if not (any(in_force) or stock in self.standing):
            return False
        self._protect(stock, in_force)
        fleet, version = self._fleet, stock.version
        held = (stock.holders & fleet.staying).bit_count()
        if asked and held <= asked:
            self._values.expected[stock] = _ASKED_VALUE
        else:
            self._values.expected.pop(stock, None)
        if version and held >= asked:
            self._met[stock] = version.warm_requested_at
        unmet = version is not None and self._met.get(stock) != version.warm_requested_at
        rescued = (
            min(last, fleet.staying.bit_count()) if stock.startable and stock.holders & fleet.alive else 0
        )
        wanted = max(keep, asked if unmet else 0, rescued)
        self._fetch(stock, wanted - held - (stock.incoming & fleet.staying).bit_count(), now)
        if any(in_force):
            self.standing[stock] = None
        else:
            self._drop(stock)
        return held < wanted

    def _drop(self, stock: VersionState) -> None:
        for table in (self.standing, self._met, self._values.expected):
            table.pop(stock, None)

    def _protect(self, stock: VersionState, in_force: _InForce) -> None:
        """Copies on machines that are leaving count for nothing, unless they are among the last."""
        fleet = self._fleet
        staying = stock.holders & fleet.staying
        leaving = without(stock.holders, staying) if in_force.last or not staying else 0
        groups = (staying, leaving & fleet.alive, without(leaving, fleet.alive))
        # Those that are protected already stay so.
        order = (
            part for group in groups for part in (group & stock.protected, without(group, stock.protected))
        )
        count = max(in_force.keep, in_force.last)
        chosen = sum(1 << index for index in islice(chain.from_iterable(map(members, order)), count))
        for index in members(chosen ^ stock.protected):
            self._ledger.set_protected(fleet.hosts[index], stock, bool(chosen >> index & 1))

    def _fetch(self, stock: VersionState, missing: int, now: float) -> None:
        """Makes up the missing copies, or calls off those that are no longer asked for."""
        fleet, warmer = self._fleet, self._warmer
        idle = [f for f in stock.fetches.values() if f.purpose is Purpose.OPERATOR and not f.waiting]
        for fetch in idle[max(0, len(idle) + missing) :]:
            self._ledger.end_fetch(fetch, now)
        if missing <= 0 or not warmer.origin_has_room(stock):
            return
        candidates = warmer.candidates(stock, even_slow=True) & fleet.large_enough(stock.room_bytes)
        racks_used = 0
        for _ in range(missing):
            if not self._ledger.effort.left:
                return
            best = fleet.emptiest(
                prefer(candidates & fleet.not_known_cramped((stock,)), warmer.suited(stock))
            )
            if not without(best, racks_used):
                racks_used = 0
            host = warmer.begin(stock, without(best, racks_used), Purpose.OPERATOR, math.inf, now)
            if host:
                candidates ^= host.bit
                racks_used |= fleet.rack(host.rack)
            elif best:
                fleet.rule_out_cramped((stock,), best)
            else:
                return
