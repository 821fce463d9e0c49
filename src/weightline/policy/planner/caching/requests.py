"""Copies that must exist whatever the demand: asked for by an operator, or the last of a broken origin."""

from collections.abc import Callable
from dataclasses import dataclass
from itertools import chain, islice

from weightline.policy.planner.caching.demand import HOUR_S
from weightline.policy.planner.caching.salvage import Salvage
from weightline.policy.planner.caching.value import NONE_SPARED, Spared
from weightline.policy.planner.caching.warmer import Warmer, dwarfs
from weightline.policy.planner.index.entities import MachineEntry, Purpose, VersionState
from weightline.policy.planner.index.masks import Mask, assign, members, prefer, shun, without
from weightline.records.starts import StartSpec
from weightline.records.units import format_bytes

_LAST_COPIES = 3
_EVERY_MACHINE: Mask = -1
_TAKING_OFF_S = 5.0
"""A machine with a deadline feeds about so much at once, or its link might finish none of its copies."""


@dataclass(slots=True)
class _Ask:
    """One `warm` request. It is known by its time stamp, but timed by a clock that cannot be set."""

    stamp: float
    lapses_s: float
    met: bool = False
    contested: Mask = 0
    """Machines on which it has found no room beside the copies of requests that go before it."""


class Requests:
    """Fetches and protects the copies that operators, rolls and a damaged origin call for."""

    def __init__(self, warmer: Warmer, salvage: Salvage, working_s: Callable[[], float]) -> None:
        self._warmer, self._salvage = warmer, salvage
        self._index, self._values, self._fleet = warmer.index, warmer.values, warmer.index.fleet
        self._working_s = working_s
        self._asks: dict[VersionState, _Ask] = {}
        self.asked_on: dict[VersionState, Mask] = {}
        self.in_force: dict[VersionState, None] = {}
        """Versions with a request or a protection."""
        self._doomed: Mask = 0
        """The machines that go at a deadline, whether or not the origin has confirmed their copies."""

    def machine_changed(self, host: MachineEntry) -> None:
        """Call it when its record or its inventory has changed."""
        is_doomed = bool(host.record and host.record.deadline and not host.record.dead)
        self._doomed = assign(self._doomed, host.bit, is_doomed)
        if is_doomed:
            left = map(self._index.version, self._salvage.left_on(host))
            for version in (*sorted(host.held, key=lambda each: each.bytes), *left):
                self.in_force[version] = self._index.dirty_versions[version] = None

    def forget(self, machine: Mask) -> None:
        self.asked_on = {version: without(mask, machine) for version, mask in self.asked_on.items()}

    def version_changed(self, version: VersionState, now: float) -> None:
        record, ask = version.record, self._asks.get(version)
        if record and record.warm and (ask is None or ask.stamp != record.warm_requested_at):
            # Only a controller that is loading its catalog has to go by the stamp, to tell old requests.
            age_s = 0.0 if ask or self._index.leading else max(0.0, now - record.warm_requested_at)
            lapse_s = max(HOUR_S, 20 * self._index.rates.fetch_s(version))
            self._asks[version] = _Ask(record.warm_requested_at, self._working_s() + lapse_s - age_s)
        if any(self._counts(version)):
            self.in_force[version] = None

    def protect_on_follower(self) -> None:
        """A follower does not steer, so it works out the protected copies when they are asked for."""
        for version in () if self._index.leading else list(self.in_force):
            self._protect(version)

    def notices(self) -> list[str]:
        """Names some requests for more copies than there is room for."""
        return list(islice(filter(None, map(self._shortage, self.in_force)), 10))

    def fits_only_in_memory(self, name: str) -> bool:
        """Whether it has copies, of which none would outlast a reboot, and no disk has room for one."""
        version, staying = self._index.version(name), self._fleet.staying
        return bool(version.holders & staying) and not self._room(version, 1, staying, staying)

    def _shortage(self, version: VersionState) -> str | None:
        fleet, (keep, asked, last) = self._fleet, self._counts(version)
        name = f"copies of {version.name} ({format_bytes(version.room_bytes)})"
        wanted = self._rescued(version, last)
        if (room := self._room(version, wanted, fleet.dependable, fleet.dependable)) < wanted:
            return (
                f"{name}: the origin has lost it, so {wanted} machines should keep it, but there is room on "
                f"{room}; repair the origin, stop servers, or keep fewer copies of other versions"
            )
        for wanted, among in sorted(zip((keep, asked), self._labelled(version), strict=True), reverse=True):
            staying = fleet.staying & among
            if (room := self._room(version, wanted, staying, fleet.usable & among)) < wanted:
                closed = without(staying, fleet.usable | version.holders).bit_count()
                return (
                    f"{name}: {wanted} asked for, but there is room on {room} of {staying.bit_count()}"
                    + " machines"
                    + " with those labels" * (staying != fleet.staying)
                    + f", since {closed} are cordoned, silent or set aside" * bool(closed)
                    + "; ask for fewer with `weightline warm`, or keep fewer of other versions"
                )
        return None

    def _labelled(self, version: VersionState) -> list[Mask]:
        """The machines whose copies count for keeping, and those whose copies count for a `warm` request."""
        record = version.record
        return [
            self._fleet.labelled(StartSpec(version.name, labels=labels)) if labels else _EVERY_MACHINE
            for labels in ((record.keep_labels, record.warm_labels) if record else ({}, {}))
        ]

    def _room(self, version: VersionState, wanted: int, counted: Mask, able: Mask) -> int:
        """How many of the `counted` machines have it, and of the `able` ones could, up to `wanted`."""
        lasting = self._index.lasting(version)
        fleet, held = self._fleet, (lasting & counted).bit_count()
        passed_over = lasting | self._warmer.stalled.get(version, 0)
        others = without(able & fleet.not_known_cramped((version,)), passed_over)
        roomy = (i for i in members(others) if fleet.hosts[i].has_room((version,)))
        return held + len(list(islice(roomy, max(0, wanted - held))))

    def _rescued(self, version: VersionState, last: int) -> int:
        """How many dependable machines should have a version that the origin has lost."""
        rescuable = version.startable and version.holders & self._fleet.alive
        return min(last, self._fleet.dependable.bit_count()) if rescuable else 0

    def _is_stranded(self, version: VersionState) -> bool:
        """Whether its only copies go at a deadline. Nobody can tell if the origin will be read by then."""
        fleet = self._fleet
        is_going = without(version.holders & self._doomed, fleet.silent) and version.startable
        return bool(is_going and fleet.dependable) and not version.at_hand & fleet.dependable

    def _may_take_off(self, version: VersionState) -> bool:
        """Whether a holder's link has room for it, beside the other copies that only such holders have.

        The rescue of a version that the origin has lost shares no link with it, even if that began later.
        """
        fleet, index = self._fleet, self._index
        going = [each for each in index.in_flight if each.holders and not each.holders & fleet.dependable]
        free = without(version.holders & fleet.alive, fleet.silent)
        for each in filter(self._warmer.is_nearly_lost, going):
            free = without(free, each.holders)
        going = [each for each in going if not dwarfs(each, version)]
        return bool(free and version.incoming) or any(
            sum(index.rates.fetch_s(each) for each in going if each.holders >> holder & 1) < _TAKING_OFF_S
            for holder in members(free)
        )

    def steer(self, version: VersionState, now: float) -> bool:
        """Returns whether copies are still missing."""
        on_machines = version in self.asked_on and self._steer_machines(version, now)
        return (version in self.in_force and self._steer_count(version, now)) or on_machines

    def _steer_machines(self, version: VersionState, now: float) -> bool:
        machines = self.asked_on[version] if version.startable else 0
        for fetch in list(version.fetches.values()):
            if fetch.purpose is Purpose.ROLL and not fetch.is_awaited and not machines & fetch.host.bit:
                self._warmer.call_off(fetch, now)
        for index in islice(members(machines & self._warmer.lacking(version)), max(0, self._index.effort)):
            # Another roll would only fetch its copy again, in place of this one.
            self._warmer.fetch(version, 1 << index, Purpose.ROLL, now, spared=self.asked_on)
        if not machines:
            del self.asked_on[version]
        return bool(without(machines, version.holders))

    def _counts(self, version: VersionState) -> tuple[int, int, int]:
        """How many copies are to be kept, are asked for, and are kept because the origin has lost it."""
        record, ask = version.record, self._asks.get(version)
        if record is None or record.purged or record.barred:
            return 0, 0, 0
        asked = record.warm or 0 if ask and self._working_s() < ask.lapses_s else 0
        last = _LAST_COPIES * record.origin_broken
        return (0, 0, last) if record.retired else (record.keep, asked, last)

    def _steer_count(self, version: VersionState, now: float) -> bool:
        fleet, (keep, asked, last) = self._fleet, self._counts(version)
        self._protect(version)
        if self._salvage.steer(version, now):
            return True
        left_on = 0 if last else self._salvage.stranded_on(version, self._doomed)
        keeping, among = self._labelled(version)
        held = (version.holders & fleet.staying & among).bit_count()
        if (version in self._values.asked) != bool(asked and held <= asked):
            self._values.asked ^= {version}
            self._index.dirty_machines |= {fleet.hosts[i]: None for i in members(version.holders)}
        if asked:
            self._asks[version].met |= held >= asked
        wanted = asked if asked and not self._asks[version].met else 0
        on_disk = self._index.on_disk(version)
        kept = (on_disk & fleet.staying & keeping).bit_count()
        coming, lasting = ((each | version.incoming) & fleet.staying for each in (version.holders, on_disk))
        missing, among = max(
            (wanted - (coming & among).bit_count(), among), (keep - (lasting & keeping).bit_count(), keeping)
        )
        unrescued = self._rescued(version, last) - (on_disk & fleet.dependable).bit_count()
        unsought = unrescued - (version.incoming & fleet.dependable).bit_count()
        if (is_stranded := self._is_stranded(version)) and not last and self._may_take_off(version):
            unsought, last = unsought + 1, 1
        yielding = self._asks[version] if asked and not last and kept >= keep else None
        self._fetch(version, max(missing, unsought) if last else missing, unsought, now, yielding, among)
        if left_on and not version.incoming & left_on:
            self._salvage.begin(version, self._one_at_leisure(left_on), now)
        if not (keep or asked or last or version.holders & self._doomed or left_on):
            del self.in_force[version]
        return held < wanted or kept < keep or unrescued > 0 or is_stranded or bool(left_on)

    def _one_at_leisure(self, machines: Mask) -> Mask:
        """One whose copies are not being saved just now, since a new copy could push those out."""
        busy = self._index.fetching | self._fleet.silent
        for each in self.in_force:
            if self._is_stranded(each):
                busy |= each.holders if each.incoming else without(each.holders, self._index.on_disk(each))
        return sum(1 << i for i in islice(members(without(machines, busy)), 1))

    def _protect(self, version: VersionState) -> None:
        """Copies on machines that are leaving count for nothing, unless they are among the last."""
        fleet, (keep, _, last) = self._fleet, self._counts(version)
        protected = version.protected if self._index.leading else version.leased or version.reported_protected
        staying = version.holders & fleet.staying
        leaving = without(version.holders, staying) if last or not staying else 0
        silent = staying & fleet.silent if last else 0
        groups = [without(staying, silent), leaving & fleet.alive, silent, without(leaving, fleet.alive)]
        keeping = self._labelled(version)[0]
        groups = [group & keeping for group in groups] + [without(group, keeping) for group in groups if last]
        if (keep or last) and (on_disk := self._index.on_disk(version)) != version.holders:
            groups = [part for group in groups for part in (group & on_disk, without(group, on_disk))]
        # Those that are protected already stay so.
        order = (part for group in groups for part in (group & protected, without(group, protected)))
        chosen = sum(1 << i for i in islice(chain.from_iterable(map(members, order)), max(keep, last)))
        for index in members(chosen ^ version.protected):
            self._index.set_protected(fleet.hosts[index], version, bool(chosen >> index & 1))

    def _going_before(self, version: VersionState, ask: _Ask) -> Spared:
        """The copies of rolls, and of later requests that are not met, which would evict this one in turn."""
        later = {
            other: other.holders
            for other in self.in_force
            if self._counts(other)[1]
            and not (rival := self._asks[other]).met
            and (rival.stamp, other.name) > (ask.stamp, version.name)
        }
        return self.asked_on | later

    def _fetch(
        self, version: VersionState, missing: int, rescues: int, now: float, ask: _Ask | None, among: Mask
    ) -> None:
        """Makes up the missing copies, across racks, or calls off those that are no longer asked for.

        So many of them are `rescues`, which go to a cordoned machine if no other can take them.
        `ask` is given if nothing but that request wants them.
        """
        fleet, warmer, racks_used = self._fleet, self._warmer, 0
        idle = [f for f in version.fetches.values() if f.purpose is Purpose.OPERATOR and not f.is_awaited]
        idle = [] if self._salvage.stranded_on(version, self._doomed) else idle
        (keep, _, last), (keeping, asking) = self._counts(version), self._labelled(version)
        wanted_on = (
            _EVERY_MACHINE if last or self._is_stranded(version) else asking | (keeping if keep else 0)
        )
        astray = [fetch for fetch in idle if not wanted_on & fetch.host.bit]
        idle = [fetch for fetch in idle if wanted_on & fetch.host.bit]
        for fetch in astray + idle[max(0, len(idle) + missing) :]:
            warmer.call_off(fetch, now)
        if missing <= 0 or not warmer.origin_has_room(version):
            return
        spared = self._going_before(version, ask) if ask else NONE_SPARED
        for begun in range(missing):
            roomy = fleet.large_enough(version.room_bytes) & fleet.not_known_cramped((version,))
            able = warmer.lacking(version) & roomy & (among if begun >= rescues else _EVERY_MACHINE)
            if ask:
                # Each is tried again once all have been.
                ask.contested = ask.contested if spared and without(able, ask.contested) else 0
                able = without(able, ask.contested)
            suited = prefer(shun(able, fleet.slow_disks), warmer.suited(version))
            best = fleet.emptiest(prefer(shun(suited, version.of_other_ranks), version.with_base))
            if not best and begun < rescues:
                best = warmer.able_to_rescue(version, fleet.dependable & roomy)
            if not best or self._index.effort <= 0:
                return
            racks_used = racks_used if without(best, racks_used) else 0
            if host := warmer.fetch(version, without(best, racks_used), Purpose.OPERATOR, now, spared=spared):
                racks_used |= fleet.having("rack", host.spec.rack)
                if warmer.is_nearly_lost(version):
                    stranded = filter(self._is_stranded, self._index.in_flight)
                    self._index.dirty_versions |= dict.fromkeys(stranded)
            else:
                fleet.rule_out_cramped((version,), best)
                if ask and spared:
                    ask.contested |= best
