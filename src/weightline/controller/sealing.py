"""Keeping this cluster's records whole in one store, and saying so on its roll."""

import logging
from collections.abc import Iterable

from weightline.catalog.archive import with_files
from weightline.controller.basics import Basics
from weightline.controller.roll_call import call_roll, note_attendance, seat_tag
from weightline.origin import layout
from weightline.origin.neighbours import key_of
from weightline.origin.roll import MISSED, SAVES_A_GENERATION, SEALED, Role, Roll, Seal
from weightline.origin.store import Origin
from weightline.origin.stores import MirrorStore
from weightline.origin.tasks import in_parallel
from weightline.records.reasons import Code, WeightlineError
from weightline.records.versions import Version

AT_ONCE = 8

log = logging.getLogger(__name__)


class Sealer:
    """A leader has one for each store."""

    def __init__(self, core: Basics, store: Origin) -> None:
        self._core, self._catalog, self._store = core, core.catalog, store
        self.seal: Seal | None = None
        """The one that it has last left or found."""
        self._sealed: set[str] = set()
        """The versions that this covers."""
        self._rewritten: set[str] = set()
        """So that an interrupted pass goes on where it was."""

    async def tend(self, roll: Roll, at_origin: Seal | None) -> None:
        """`roll` need only have this cluster. A mirror's serial is never beyond the origin's."""
        core, catalog, bucket = self._core, self._catalog, self._store.bucket
        cluster, found, role = catalog.cluster, roll.seals.get(catalog.cluster), Role.ORIGIN
        # A catalog drops no version within a generation.
        serial = latest = catalog.generation * SAVES_A_GENERATION + len(catalog.state.versions)
        if isinstance(self._store, MirrorStore):
            is_shared = roll.missed(cluster) or (found and found.role == Role.SHARED)
            role, serial = (
                Role.SHARED if is_shared else Role.MIRROR,
                at_origin.serial if at_origin else serial,
            )
        me = core.sites.me
        seal = Seal(max(serial, roll.serial_of(cluster)), role, seat_tag(me) if me and not me.removed else "")
        due = catalog.state.versions.keys() - self._sealed
        if found != seal._replace(serial=roll.serial_of(cluster)) or self.seal not in (None, found):
            if role is Role.ORIGIN:
                await note_attendance(core, await call_roll(core))  # The new seal will hide the loss.
            due |= self._sealed
            await self._write(self._kept_here(due - self._rewritten), role)
        elif found and found.serial == latest:
            self._sealed.update(due)
            due.clear()
        await self._write(await self._unrecorded(self._kept_here(due), role), role)
        if found != seal:
            await bucket.put(key_of(cluster, SEALED, seal.name), b"")
        self.seal, self._rewritten = seal, set()
        self._sealed |= due
        old = ((fact, name) for fact in (SEALED, MISSED) for name in roll.facts[fact].get(cluster, ()))
        await in_parallel(
            bucket.delete, [key_of(cluster, *each) for each in sorted(old) if each[1] != seal.name]
        )

    def _kept_here(self, names: Iterable[str]) -> list[Version]:
        store, versions = self._store, filter(None, map(self._catalog.state.versions.get, sorted(names)))
        return [
            each
            for each in versions
            if not each.purged
            and (not isinstance(store, MirrorStore) or store.record.admits(each.terms.only_in))
        ]

    async def _unrecorded(self, versions: list[Version], role: Role) -> list[Version]:
        """A save leaves its own records at the origin, but that may have been set back since."""
        listed = await self._store.objects_of([layout.hashed(each.name) for each in versions])
        cluster = self._catalog.cluster

        def is_recorded(version: Version) -> bool:
            is_claimant = role is Role.ORIGIN and version.claimant.cluster in ("", cluster)
            is_claimed = is_claimant and layout.version_key(version.name) in listed
            return is_claimed or layout.saver_key(version.name, cluster) in listed

        return [each for each in versions if not is_recorded(each)]

    async def _write(self, versions: list[Version], role: Role) -> None:
        """A mirror gets its claims and holds with its files, unless another cluster purges there."""
        store, catalog = self._store, self._catalog

        async def write(version: Version) -> None:
            if role is not Role.ORIGIN:
                await store.leave_note(version.name, catalog.cluster)
            if role is not Role.MIRROR:
                try:
                    claim = layout.Claim.of(await with_files(catalog, version))
                    await store.mend_claim(claim, catalog.cluster, bool(catalog.state.sites))
                except WeightlineError as error:
                    if error.reason.code is not Code.VERSION_CONFLICT:
                        raise
                    log.warning("%s", error)
            self._rewritten.add(version.name)

        await in_parallel(write, versions, AT_ONCE)
