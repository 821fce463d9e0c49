"""Going on with a retirement or a purge without the sites that are away, if they do not have the version."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from functools import partial
from itertools import compress
from math import inf

from msgspec.structs import replace

from weightline.controller.basics import Basics
from weightline.controller.beacon import beacons_of
from weightline.controller.imports import TRACE, Imports, at_the_stores
from weightline.etcd.lasting import Lasting
from weightline.origin import layout
from weightline.origin.imports import BAR, MARK, Had, Ledger, Rounds, pulses_folder
from weightline.origin.listing import whole_sizes
from weightline.origin.tasks import SharedCalls, in_parallel
from weightline.policy.imports import trace_of
from weightline.policy.retention import Tag
from weightline.policy.sites.membership import own_site
from weightline.policy.sites.quorum import bench_of, is_majority, seat_of
from weightline.records.imports import ImportTrace
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import Retention
from weightline.sites.peers import nearest_trusted

Records = dict[str, tuple[Rounds, Had]]


class Absentees:
    """Each call raises unless it can tell. That takes a majority of the trusted sites, and every store."""

    def __init__(self, core: Basics, imports: Imports) -> None:
        self._core, self._state, self._imports = core, core.catalog.state, imports
        self._had: Records = {}
        self._read = SharedCalls(self._read_had)
        self._lists = SharedCalls[frozenset[str], dict[str, Lasting]](core.recovery.lists_at_origin)

    async def tags(
        self, sites: Collection[str], rule: Retention, due: Sequence[str], undated: Sequence[str]
    ) -> dict[str, list[Tag]]:
        """By site, what the stores say in its place of a rule's tags. No present site has the `undated`."""
        with at_the_stores():
            records = await self._records(sites)
            users = await in_parallel(partial(self._user_of, records, rule.used_within_s), due)
        tags = defaultdict[str, list[Tag]](list)
        for name, user in zip(due, users, strict=True):
            if user:
                tags[user].append(Tag(name, None, False, False, inf, "which is away, it has been imported"))
        for taken in filter(None, map(self._state.taken.get, undated)):
            if taken.site in sites:  # It is shown, but displaces no other tag.
                tag = Tag(taken.name, (taken.at, taken.at), False, False, inf, "which is away, it was saved")
                tags[taken.site].append(replace(tag, taken_in=True))
        # Behind a cut, a site may have retired a later tag, or published an earlier one again.
        for each in await self._lists_of(records) if not all(users) else ():
            site = own.name if (own := own_site(each.sites)) else min(sites)
            for name in self._state.tags.get(rule.name, ()):
                need = "which is away, it has been published again" * (name in each.places)
                tags[site].append(Tag(name, None, name in each.rulings, False, inf, need))
        return tags

    async def excuse(self, sites: Collection[str], version: str, rule: Retention | None) -> set[str]:
        """Keeps these sites from using the version, and returns the ids of their clusters.

        That holds for as long as a consent does, or for good if this site has the ruling. A site ends its
        round and then reads the bars, and this bars it and then reads the rounds, so one sees the other.
        """
        ruling = self._state.rulings.get(version)

        async def bar(site: str) -> None:
            number = records[site][0].whole
            for ledger in self._ledgers(site):
                if not await ledger.settle(number, version, BAR):
                    raise _imported(site)
                if ruling and ruling.binding:
                    await ledger.explain_bar(number, ruling)

        with at_the_stores():
            records = await self._records(sites)
            if user := await self._user_of(records, rule.used_within_s if rule else 0.0, version):
                raise _imported(user)
            if rule:  # The commit is refused if one of them has changed it.
                settings = (each.retention.get(rule.name) for each in await self._lists_of(records))
                await self._core.survey.record([*filter(None, settings)])
            await in_parallel(bar, sorted(sites))
            if await self._records(sites) != records:
                raise _unknown("one has just begun to record its imports anew")
            unrestored = (self._require_no_restore(site, had) for site, (_, had) in records.items())
            await asyncio.gather(self._require_no_newcomer(), self._require_pulses(sites), *unrestored)
        return set(_clusters_in(records))

    async def _user_of(self, records: Records, idle_s: float, name: str) -> str:
        """A site that has the version, or has used it within so long. Only a bar shows that none has."""
        saved, taken = self._state.versions.get(name), self._state.taken.get(name)
        saver = saved.claimant.site if saved else taken.site if taken else ""

        async def has_it(site: str) -> bool:
            (rounds, had), heard = records[site], self._heard(site)
            is_known = site == saver or had.idle_s.get(name, inf) <= idle_s
            is_known |= heard.round == rounds.whole and name in heard.marked
            return is_known or MARK in [await each.peek(rounds.whole, name) for each in self._ledgers(site)]

        return next(compress(records, await in_parallel(has_it, records)), "")

    async def _lists_of(self, records: Records) -> Iterable[Lasting]:
        return (await self._lists(_clusters_in(records))).values()

    def _heard(self, site: str) -> ImportTrace:
        return self._core.sites.summary(site, TRACE) or ImportTrace("", 0)

    async def _require_pulses(self, away: Collection[str]) -> None:
        """Until a site has noticed that its pulse is lost, the rounds in that store still look whole."""
        traces = [trace_of(self._state), *map(self._heard, {*nearest_trusted(self._core.sites)} - {*away})]
        for store in self._core.stores.every:
            pulses = {each.pulses.get(store.hashed_as) for each in traces} - {None}
            if pulses.difference(await whole_sizes(store.bucket, pulses_folder(store))):
                raise _unknown(f"{store.bucket.access.url} seems to have been set back")

    async def _require_no_restore(self, site: str, had: Had) -> None:
        """That is the way back to release 0.8.0, which writes no marks and leaves the round looking whole."""
        for each in (await beacons_of(self._core.origin.bucket, had.cluster)).values():
            if each.generation != had.generation or not (each.version or had.has_lost_writes):
                raise _unknown(f"site {site} has been restored since it recorded its imports")

    async def _require_no_newcomer(self) -> None:
        """An absent site may have let it in. It claims its name first, and reads the rulings later."""
        known = self._state.sites
        folder = f"{layout.FLEETS}/{next(iter(known.values())).fleet}/sites"
        for key in await whole_sizes(self._core.origin.bucket, folder):
            name, _, tenure = key.rpartition("/")[2].rpartition(".")
            if name not in known or known[name].tenure < int(tenure):
                raise _unknown(f"{name} has joined meanwhile")

    async def _records(self, sites: Collection[str]) -> Records:
        core, known = self._core, self._state.sites
        if not is_majority(
            bench_of(known), [seat_of(each) for name, each in known.items() if name not in sites]
        ):
            raise _unknown("most trusted sites are away")
        if not self._imports.seat or any(mirror.is_away for mirror in core.stores.mirrors):
            raise _unknown("a mirror is away too, or this site's upgrade is unfinished")

        async def record_of(site: str) -> tuple[Rounds, Had]:
            rounds, *others = await in_parallel(Ledger.rounds, self._ledgers(site))
            is_latest = rounds.latest == rounds.whole >= self._heard(site).round
            if rounds.name and is_latest and all(each == rounds for each in others):
                if site not in self._had or self._had[site][0] != rounds:
                    self._had[site] = rounds, await self._read((site, rounds))
                if self._had[site][1].scope == self._imports.scope:
                    return self._had[site]
            raise _unknown(f"site {site} has yet to record its imports")

        return dict(zip(sorted(sites), await in_parallel(record_of, sorted(sites)), strict=True))

    async def _read_had(self, wanted: tuple[str, Rounds]) -> Had:
        return await self._ledgers(wanted[0])[0].had(wanted[1])

    def _ledgers(self, site: str) -> list[Ledger]:
        return [Ledger(store, seat_of(self._state.sites[site])) for store in self._core.stores.every]


def _clusters_in(records: Records) -> frozenset[str]:
    return frozenset[str]().union(*(had.clusters for _, had in records.values())) - {""}


def _imported(site: str) -> WeightlineError:
    return _unknown(f"site {site} has imported it")


def _unknown(why: str) -> WeightlineError:
    return WeightlineError(Code.CONFLICT, why, "site_unreachable")
