"""The check that `drain --wait` and `forget` share: would any bytes go with these machines?"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from weightline.catalog.archive import with_files
from weightline.catalog.catalog import Catalog
from weightline.controller.leader.audit import Audit
from weightline.controller.sessions.holders import PATIENCE_S, SLOWEST_BYTES_PER_S, Holders
from weightline.origin.evidence import Evidence
from weightline.origin.tasks import in_parallel
from weightline.policy.scheduler.errands import may_have_fetched
from weightline.policy.scheduler.machines import (
    at_stake_on,
    check_idle,
    has_stake,
    is_unheard,
    last_copy_refusal,
    stays,
)
from weightline.policy.sites.places import is_guest
from weightline.policy.state import Transition
from weightline.records.commands import Command, EndCustody, Outcome
from weightline.records.machines import Duty, Machine
from weightline.records.manifests import FileEntry
from weightline.records.names import version_of
from weightline.records.parts import part_names
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Phase, Report
from weightline.records.versions import Damage, Version

WAIT_S = 3.0
COUNTS_FOR_S = 10.0
ABANDONED_S = 30.0
VERSIONS_AT_ONCE = 16
HANDOVER_POLL_S = 0.05
SEE_OFF_EVERY_S = 1.0
_MAY = "does not answer, and may have fetched"

_Verdict = str | WeightlineError | None
"""The holder that has vouched for a version, or why it is at risk. None if the origin has it."""
_Round = tuple[dict[str, _Verdict], int | None]
"""By version, and `returns` as it was before anything was looked at, if the machines were draining then."""
Drain = Callable[[tuple[str, ...]], Awaitable[object]]


@dataclass
class _Departure:
    """The check of some machines. It goes on between calls, since reading can take hours."""

    evidence: Evidence
    round: asyncio.Task[_Round] | None = None
    abandon: asyncio.TimerHandle | None = None
    idle_since: float = math.inf
    unsettled: dict[str, str] = field(default_factory=dict)
    """The versions that are being checked, each with a machine that has it."""
    vouched: dict[str, str] = field(default_factory=dict)
    """By version: the holder that has read its copy since the machines began to drain."""
    unconfirmed: set[str] = field(default_factory=set)
    """The versions that the origin has failed to confirm. Only for those is a slow holder awaited."""
    returns: int = 0
    """How often one of the machines has gone back to work, where others may have come to rely on it."""


class Departures:
    """Confirms that the origin, or a holder that stays, has all that some machines hold."""

    def __init__(
        self,
        catalog: Catalog,
        holders: Holders,
        audit: Audit,
        new_evidence: Callable[[], Evidence],
        reports: Mapping[str, Report],
        monotonic: Callable[[], float],
        submit: Callable[[Command], Awaitable[Outcome]],
    ) -> None:
        self._submit = submit
        self._catalog = catalog
        self._holders = holders
        self._audit = audit
        self._new_evidence = new_evidence
        self._reports = reports
        self._monotonic = monotonic
        self._departures: dict[frozenset[str], _Departure] = {}

    def catalog_changed(self, transitions: list[Transition]) -> None:
        for old, new in transitions:
            if isinstance(new, Machine) and _is_at_work(new) and not _is_at_work(old):
                for leaving, departure in self._departures.items():
                    if new.name in leaving:
                        departure.returns, departure.vouched = departure.returns + 1, {}

    async def see_off(self, leads: Callable[[], bool], now: Callable[[], float]) -> None:
        """Checks each machine that has a deadline, unasked, while its last copies could still be saved."""

        async def check(name: str) -> None:
            with suppress(WeightlineError):
                await self.confirm([name])

        while True:
            await asyncio.sleep(SEE_OFF_EVERY_S)
            state = self._catalog.state
            async with asyncio.TaskGroup() as tasks:
                for name, machine in state.machines.items() if leads() else ():
                    if machine.deadline and now() < machine.deadline.at:
                        inventory = state.inventories.get(name)
                        if state.custody_on.get(name) or (inventory and inventory.latent):
                            tasks.create_task(check(name))

    async def confirm(self, machines: Collection[str], drain: Drain | None = None) -> tuple[str, ...]:
        """Returns the holders that it relies on. It raises, with the cause `last_copy`, until all is safe.

        Until they drain, these machines get new copies, and others evict theirs on their word. So only a
        check that began after that counts. Without `drain`, one that relies on no holder does too.
        """
        leaving, until = frozenset(machines), self._monotonic() + WAIT_S
        while True:
            verdicts, were_draining = await self._await_round(leaving, until)
            self._require_listed(leaving)
            holders = {name: holder for name, holder in verdicts.items() if isinstance(holder, str)}
            must_drain = bool(verdicts if drain else holders)
            if must_drain and (staying := self._staying(leaving)):
                if drain is None:
                    message = f"drain {staying[0]} first, or other holders may evict their copies for its own"
                    raise WeightlineError(Code.CONFLICT, message)
                check_idle(self._catalog.state, leaving)
                await drain(staying)
            elif (
                (were_draining or not must_drain)
                and self._held_on(leaving).keys() <= verdicts.keys()
                and all(self._still_counts(holder, name) for name, holder in holders.items())
            ):
                await self._end_custody(leaving, verdicts)
                return tuple(sorted({*holders.values()}))

    async def _end_custody(self, leaving: Collection[str], confirmed: Collection[str]) -> None:
        """The leader hands custody to other holders by itself. This ends what it could not hand on."""
        state = self._catalog.state
        draining = [name for name in sorted(leaving) if state.custody_on.get(name) and not stays(state, name)]
        if versions := {v: None for name in draining for v in state.custody_on[name] if v in confirmed}:
            await self._submit(EndCustody(tuple(draining), tuple(versions)))

    def _require_listed(self, leaving: Collection[str]) -> None:
        """What a machine has not been able to list cannot be confirmed to be elsewhere."""
        state = self._catalog.state
        for name in sorted(leaving):
            way_out = f"stop its agent and give its copies up with `weightline declare-dead {name}`"
            if is_unheard(state, name):
                message = (
                    f"{name} has not been back since the catalog was restored or dropped its list of copies, "
                    f"so it may have last copies; bring it back, or {way_out}"
                )
                is_back = name in state.machines and self._holders.is_heard(name)
                cause = "last_copy_unchecked" if is_back else "last_copy"
                raise WeightlineError(Code.CONFLICT, message, cause)
            if not has_stake(state, name):
                continue
            if (inventory := state.inventories.get(name)) is None or not inventory.sequence:
                message = (
                    f"{name} has not listed its store yet, so it may have last copies; wait, or {way_out}"
                )
                cause = "last_copy_unchecked" if self._holders.is_heard(name) else "last_copy"
                raise WeightlineError(Code.CONFLICT, message, cause)
            if inventory.partial:
                message = f"{name} cannot list its store, which may have last copies; repair it, or {way_out}"
                raise WeightlineError(Code.CONFLICT, message, "last_copy")

    def _still_counts(self, holder: str, name: str) -> bool:
        """A holder of the whole version vouches for any part."""
        names = (name, *self._catalog.state.containing(name))
        return any(self._holders.still_counts(holder, each) for each in names)

    def _staying(self, machines: Collection[str]) -> tuple[str, ...]:
        return tuple(sorted(name for name in machines if stays(self._catalog.state, name)))

    async def _await_round(self, leaving: frozenset[str], until: float) -> tuple[dict[str, _Verdict], bool]:
        stale = self._monotonic() - COUNTS_FOR_S
        self._departures = {key: each for key, each in self._departures.items() if each.idle_since > stale}
        # What has been read counts until the other reads have ended, and for a while after.
        departure = self._departures.setdefault(leaving, _Departure(self._new_evidence()))
        if departure.round is None:
            departure.round = asyncio.create_task(self._check(leaving, departure))
            departure.idle_since = math.inf
        if departure.abandon:
            departure.abandon.cancel()
        running = departure.round
        departure.abandon = asyncio.get_running_loop().call_later(WAIT_S + ABANDONED_S, running.cancel)
        await asyncio.wait([running], timeout=max(0.0, until - self._monotonic()))
        if running.cancelled():
            departure.round = None
        if running.cancelled() or not running.done():
            version, machine = next(iter(departure.unsettled.items()), ("a version", min(leaving)))
            message = f"{machine} may have the last copy of {version}, which is still being checked"
            # Not a 503, on which clients would have every other controller read the origin too.
            raise WeightlineError(Code.CONFLICT, message, "last_copy_unchecked")
        if departure.round is running:
            departure.round = None
        verdicts, returns = running.result()
        risks = [verdict for verdict in verdicts.values() if isinstance(verdict, WeightlineError)]
        if risks:
            worst = min(risks, key=lambda risk: risk.reason.code is not Code.CONFLICT)
            raise WeightlineError(Code.CONFLICT, str(worst), "last_copy")
        return verdicts, returns == departure.returns

    async def _check(self, leaving: frozenset[str], departure: _Departure) -> _Round:
        async def check(name: str) -> _Verdict:
            try:
                if (holder := departure.vouched.get(name)) and self._still_counts(holder, name):
                    return holder
                return await self._check_version(name, departure.unsettled[name], leaving, departure)
            finally:
                del departure.unsettled[name]

        try:
            # After long reads the origin's first answers are old. Getting them again is quick.
            for _ in range(2):
                began_at = self._monotonic()
                if risks := await self._risks_beyond_lists(leaving, departure):
                    return risks, None
                held = self._held_on(leaving)
                departure.unsettled = dict(held)
                returns = None if self._staying(leaving) else departure.returns
                verdicts = dict(zip(held, await in_parallel(check, held, VERSIONS_AT_ONCE), strict=True))
                holders = {name: holder for name, holder in verdicts.items() if isinstance(holder, str)}
                if were_draining := returns == departure.returns:
                    departure.vouched = holders
                if (holders and not were_draining) or self._monotonic() < began_at + COUNTS_FOR_S:
                    break
            return verdicts, returns
        finally:
            departure.idle_since = self._monotonic()

    async def _risks_beyond_lists(
        self, leaving: frozenset[str], departure: _Departure
    ) -> dict[str, _Verdict]:
        """Reads at the origin what no listed copy shows, and no machine that stays has."""
        state, unlisted = self._catalog.state, self._unlisted_on(leaving)

        async def check(name: str) -> _Verdict:
            version, machine = state.holdable(name), unlisted[name]
            is_elsewhere = any(each not in leaving and stays(state, each) for each in state.sources(name))
            if version is None or version.purged or version.barred or is_elsewhere:
                return None
            if version.origin_broken:
                return last_copy_refusal(machine, version, _MAY)
            departure.unsettled[name] = machine
            try:
                damage = await self._damage_at_origin(version, version.manifest.files, departure.evidence)
            except WeightlineError as error:
                message = (
                    f"{machine} {_MAY} the last copy of {name}, and the origin cannot confirm that it has "
                    f"it: {error}; wait, or give the copy up with `weightline declare-dead {machine}`"
                )
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "last_copy") from None
            finally:
                del departure.unsettled[name]
            await self._audit.look_into({each.sha256 for each in damage})
            return last_copy_refusal(machine, version, _MAY) if damage else None

        try:
            verdicts = await in_parallel(check, unlisted, VERSIONS_AT_ONCE)
        except WeightlineError as error:  # Each of the others would wait for the origin too.
            return dict.fromkeys(unlisted, error)
        return {name: risk for name, risk in zip(unlisted, verdicts, strict=True) if risk}

    async def _check_version(
        self, name: str, machine: str, leaving: frozenset[str], departure: _Departure
    ) -> _Verdict:
        if custodian := await self._await_handover(name, leaving):
            return custodian
        version: Version | None = self._catalog.state.holdable(name)
        if self._catalog.recovering and (version is None or version.purged):
            message = (
                f"{machine} has {name}, and the restored catalog is still reading which versions are saved"
            )
            return WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "last_copy")
        known = version and await with_files(self._catalog, version)
        try:
            if (version := known or await self._holders.only_at_origin(name)) is None:
                return None
            files = version.manifest.files
            if version.purged or version.barred:
                files = await self._holders.needed_among({file.sha256 for file in files}, version)
        except WeightlineError as error:
            message = f"{machine} has {name}, and only the origin can say whether it is needed: {error}"
            return WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "last_copy")
        if not files:
            return None
        patient = bool(version.origin_broken) or name in departure.unconfirmed
        if holder := await self._holders.find(version, leaving, patient=patient):
            return holder
        for whole in filter(None, map(self._catalog.state.holdable, self._catalog.state.containing(name))):
            if holder := await self._holders.find(whole, leaving, patient=patient):
                return holder
        if version.origin_broken:
            return self._last_copy(machine, version)
        try:
            damage = await self._damage_at_origin(version, files, departure.evidence)
        except WeightlineError as error:
            departure.unconfirmed.add(name)
            message = (
                f"{machine} may have the last copy of {name}, and the origin cannot confirm that it has it: "
                f"{error}; `weightline warm {version_of(name)} --copies 2` makes a copy elsewhere"
            )
            return WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "last_copy")
        if not damage:
            return None
        await self._audit.look_into({each.sha256 for each in damage})
        return self._last_copy(machine, version)

    async def _damage_at_origin(
        self, version: Version, files: Sequence[FileEntry], evidence: Evidence
    ) -> list[Damage]:
        if is_guest(self._catalog.state.sites):
            return await self._audit.ask_trusted_site(version)
        return await evidence.damage_in(files)

    async def _await_handover(self, name: str, leaving: Collection[str]) -> str | None:
        """Waits while a holder is taking over from these machines, and returns one that has."""
        state, version = self._catalog.state, self._catalog.state.holdable(name)
        until = (
            self._monotonic() + PATIENCE_S + (version.manifest.bytes if version else 0) / SLOWEST_BYTES_PER_S
        )
        while (record := state.custody.get(name)) and not self._staying(leaving):
            own = [each for each in record.machines if each in leaving]
            if not own and record.marks_others:
                return self._holders.custodian_of(name)
            if all(each in record.proving for each in own) or self._monotonic() >= until:
                break
            await asyncio.sleep(HANDOVER_POLL_S)
        return None

    def _held_on(self, leaving: Collection[str]) -> dict[str, str]:
        """With a machine for each version. A report may be ahead of the inventory."""
        state, held = self._catalog.state, dict[str, str]()
        for name in sorted(leaving):
            if inventory := at_stake_on(state, name):
                held |= dict.fromkeys((*inventory.held, *inventory.latent), name)
            if has_stake(state, name) and (report := self._reports.get(name)):
                whole = (
                    w for w in report.work if w.phase is Phase.VERIFYING or w.done_bytes == w.total_bytes
                )
                held |= dict.fromkeys((*(report.remains or ()), *(work.version for work in whole)), name)
        for name in self._away_among(leaving):
            held = dict.fromkeys(may_have_fetched(state, name) or (), name) | held
        return held

    def _away_among(self, leaving: Collection[str]) -> list[str]:
        staked = (name for name in sorted(leaving) if has_stake(self._catalog.state, name))
        return [name for name in staked if not (self._holders.is_heard(name) and name in self._reports)]

    def _last_copy(self, machine: str, version: Version) -> WeightlineError:
        inventory = self._catalog.state.inventories.get(machine)
        is_listed = inventory and version.name in (*inventory.held, *inventory.latent)
        return last_copy_refusal(
            machine, version, "has" if is_listed or not self._away_among([machine]) else _MAY
        )

    def _unlisted_on(self, leaving: Collection[str]) -> dict[str, str]:
        """What else may go with them, each with a machine.

        A machine that is not heard may have fetched any version, unless its errands are on record.
        """
        state, unlisted = self._catalog.state, dict[str, str]()
        if away := [name for name in self._away_among(leaving) if may_have_fetched(state, name) is None]:
            names = (each for v in state.versions.values() for each in part_names(v) or [v.name])
            unlisted |= dict.fromkeys(names, away[0])
        held = self._held_on(leaving)
        return {name: where for name, where in unlisted.items() if name not in held}


def _is_at_work(record: object) -> bool:
    return isinstance(record, Machine) and not record.dead and record.duty is not Duty.DRAINING
