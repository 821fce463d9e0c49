"""What a join must settle about versions: whom they admit, and which of them are retired for all."""

from collections.abc import Callable
from functools import cache, partial

from weightline.origin import layout, neighbours
from weightline.origin.register import Shelf, shelf_of
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import Ruling
from weightline.records.versions import Version
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.peers import ask_each, listed, nearest_trusted
from weightline.sites.rulings import Hearsay

ANSWER_S = 4.0

ADMITS = Call("admits_guest", str, bool)


class Newcomers:
    def __init__(
        self, sites: Sites, stores: Stores, hearsay: Hearsay, cluster_ids: Callable[[], set[str]]
    ) -> None:
        self._sites = sites
        self._catalog = sites.home.catalog
        self._stores = stores
        self._hearsay = hearsay
        self._cluster_ids = cluster_ids
        sites.serve(ADMITS, lambda _, guest: self._admits(guest))
        sites.joining.require_unadmitted = self._require_unadmitted
        sites.joining.declare_retirements = self._declare_retirements
        sites.joining.leave_for = self._leave_for

    async def _require_unadmitted(self, guest: str) -> None:
        """For a guest that chooses its own name, which must not give it what was meant for another."""
        answers, silent = await ask_each(self._sites, nearest_trusted(self._sites), ADMITS, guest, ANSWER_S)
        if silent or any(answers.values()) or await self._admits(guest) or await self._claim_admits(guest):
            doubt = f"{listed(silent)} cannot say whether " if silent else ""
            message = f"{doubt}a version admits {guest}; ask for `weightline site invite {guest} --guest`"
            raise WeightlineError(Code.CONFLICT, message, "invitation_differs")

    async def _admits(self, guest: str) -> bool:
        await self._catalog.barrier(ANSWER_S)
        if self._catalog.recovering:
            raise WeightlineError.of(STILL_RECOVERING)
        return any(guest in version.terms.guests for version in self._catalog.state.versions.values())

    async def _claim_admits(self, guest: str) -> bool:
        """A guest can get any version at the origin, also one that no present site has imported."""
        beyond = await self._stores.origin.saved_beyond(set(self._catalog.state.versions), note_damage=False)
        return any(guest in each.claim.terms.guests for each in beyond)

    async def _registered(self, fleet: str, names: list[str]) -> set[str]:
        """Those that the fleet may have, which include what its sites saved before they had a name."""
        shelves = cache(partial(Shelf, self._stores.origin.bucket, fleet))
        found = await in_parallel(lambda name: shelves(shelf_of(name)).contents_of(name), names)
        return {name for name, contents in zip(names, found, strict=True) if contents != ()}

    async def _leave_for(self, fleet: str) -> tuple[str, ...]:
        """Gives the versions of that other fleet, on which the present one's rulings must not bind it.

        This site may be the last to know of a removal, and is about to forget it. So it tells the origin.
        """
        state, bucket = self._catalog.state, self._stores.origin.bucket
        removed = (site for site in state.sites.values() if site.removed)
        notes = [neighbours.key_of(s.fleet, neighbours.REMOVED, f"{s.name}.{s.tenure}") for s in removed]
        await in_parallel(lambda key: bucket.put(key, b""), notes)
        keys = await self._stores.origin.objects_of([*map(layout.hashed, state.rulings)])
        whole = [name for name in state.rulings if layout.purged_key(name) not in keys]
        return tuple(sorted(await self._registered(fleet, whole)))

    async def _declare_retirements(self, of_all: bool) -> None:
        """Turns what this cluster has retired on its own into rulings, for the sites that it is to have.

        A founder's retirements are all the fleet's. Any other cluster speaks only for versions that were
        nobody's but its own, and for those whose files are gone.
        """
        state, own = self._catalog.state, self._cluster_ids()
        retired = [
            version
            for name, version in state.versions.items()
            if version.retired and (name not in state.rulings or version.purged > state.rulings[name].purged)
        ]
        if not retired:
            return
        keys = await self._stores.origin.objects_of([layout.hashed(version.name) for version in retired])
        savers, had_others = layout.savers_in(keys), len(state.sites) > 1
        fleet = self._sites.me.fleet if self._sites.me else ""
        fleets = await self._registered(fleet, [version.name for version in retired] if had_others else [])

        def is_gone(version: Version) -> bool:
            return version.purged and layout.purged_key(version.name) in keys

        def is_own(version: Version) -> bool:
            clusters = {version.claimant.cluster, *savers.get(layout.version_key(version.name), ())}
            return (
                clusters <= own and not (had_others and version.claimant.site) and version.name not in fleets
            )

        await self._hearsay.record_rulings(
            Ruling(version.name, purged=is_gone(version), guests=version.terms.guests)
            for version in retired
            if of_all or is_own(version) or is_gone(version)
        )
