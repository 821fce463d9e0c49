"""Retiring and purging a version in all sites.

The site that is asked collects every trusted site's consent, then commits the ruling, and then tells it to
all. Several may do so at once, and each may stop anywhere: a consent lapses, and a ruling spreads.
A site that is away need not consent if the stores show that it does not have the version.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import asynccontextmanager

from weightline.common.waiting import within
from weightline.policy.needs import refuse_new_purge
from weightline.records.base import Data
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.commands import GiveConsent, HearRulings
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import Retention
from weightline.records.rulings import Ruling
from weightline.records.sites import Site
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.peers import ask_each, listed, nearest_trusted

ANSWER_S = 4.0
BRIEF_S = 1.5
"""For an answer that nothing rests on."""


class Motion(Data):
    """The site commits what is given of these two, in this order."""

    news: HearRulings | None = None
    consent: GiveConsent | None = None


class Assent(Data):
    clusters: frozenset[str]
    """The ids under which the origin has this site's versions."""
    trusted: dict[str, int]
    """The tenures of the trusted sites that it knows, to any of which it may have given the version."""
    is_bound: bool
    """The news is in force here."""
    borrowers: frozenset[str] | None = frozenset()
    """The sites that use the version on this one's mark. None if it cannot tell."""


MOVE = Call("motion", Motion, Assent)


class Consents:
    def __init__(
        self,
        sites: Sites,
        secure: Callable[[], Awaitable[None]],
        await_fleet: Callable[[], Awaitable[None]],
        cluster_ids: Callable[[], set[str]],
        hear_gate: Callable[[str], Awaitable[None]],
        borrowers: Callable[[str], frozenset[str] | None],
        excuse: Callable[[Collection[str], str, Retention | None], Awaitable[set[str]]],
    ) -> None:
        self._borrowers = borrowers
        self._excuse = excuse
        self._hear_gate = hear_gate
        self._sites = sites
        self._home = sites.home
        self._secure = secure
        self._await_fleet = await_fleet
        self._cluster_ids = cluster_ids
        self._releasing: set[asyncio.Task[object]] = set()
        sites.serve(MOVE, self._answer)

    @asynccontextmanager
    async def retiring(
        self, version: str, rule: Retention | None = None
    ) -> AsyncIterator[Callable[[], Awaitable[None]]]:
        """Inside it, call what it gives and commit the ruling. It ends once all sites obey."""
        motion, assents = self._home.rng.randbytes(12).hex(), dict[str, Assent]()
        guests = self._guests_of(version) if rule else []

        async def collect() -> None:
            if rule or not self._ruling(version).binding:
                asked = Motion(consent=GiveConsent(version, motion, rule=rule))
                failures = await self._put(asked, assents, guests)
                await self._go_on_without(failures, assents, version, rule)
                _require_all(failures, f"{version} was not retired")

        try:
            yield collect
        except (WeightlineError, asyncio.CancelledError) as error:
            # Not all have answered, so each is told. A refusal waits for those that have.
            others = [name for name in nearest_trusted(self._sites) if name not in assents]
            releases = [self._release(motion, sites) for sites in (assents, others + guests)]
            if isinstance(error, WeightlineError):
                await asyncio.shield(releases[0])
            raise
        if unbound := await self.announce(version, motion, may_bar=True):
            message = (
                f"{version} is retired here, but not yet in {listed(unbound)}, where it will be once that is "
                "reached and no deployment needs it; retry to learn when"
            )
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, "site_unreachable")

    async def to_purge(self, version: str, by_rule: bool = False) -> set[str]:
        """For a version with a binding ruling. Returns the ids of the clusters that have consented."""
        assents: dict[str, Assent] = {}
        asked = Motion(HearRulings((self._ruling(version),)), GiveConsent(version, "", purge=True))
        guests = self._guests_of(version) if by_rule else []
        failures = await self._put(asked, assents, guests)
        excused = await self._go_on_without(failures, assents, version)
        _require_all(failures, f"{version} was not purged")
        return excused.union(*(assent.clusters for assent in assents.values()))

    async def _go_on_without(
        self,
        failures: dict[str, WeightlineError],
        assents: Mapping[str, Assent],
        version: str,
        rule: Retention | None = None,
    ) -> set[str]:
        """Empties `failures` if all are of absent sites that lack the version. Gives their clusters' ids."""
        trusted = nearest_trusted(self._sites)
        if not failures or any(name not in trusted or self._sites.is_reachable(name) for name in failures):
            return set()
        try:
            for lent in (self._borrowers(version), *(assent.borrowers for assent in assents.values())):
                if lent is None or not lent.isdisjoint(failures):
                    raise WeightlineError(Code.CONFLICT, "it may have been imported from another site")
            clusters = await within(self._excuse(failures.keys(), version, rule), ANSWER_S)
        except (WeightlineError, TimeoutError) as error:
            why = WeightlineError(
                Code.CONFLICT, f"it cannot be reached, and {str(error) or 'nor can a store'}"
            )
            failures |= dict.fromkeys(failures, why)
            return set()
        failures.clear()
        return clusters

    async def announce(self, version: str, motion: str = "", may_bar: bool = False) -> tuple[str, ...]:
        """Tells all sites of the ruling, and returns those in which it may not be in force."""
        ruling, assents = self._ruling(version), dict[str, Assent]()
        news = Motion(HearRulings((ruling,), motion))
        guests = [name for name, site in self._sites.others().items() if site.guest and name in ruling.guests]
        failures, (obeying, silent), _ = await asyncio.gather(
            self._put(news, assents), ask_each(self._sites, guests, MOVE, news, ANSWER_S), self._secure()
        )
        if may_bar:
            await self._go_on_without(failures, assents, version)
        failures, assents = failures | silent, assents | obeying
        return tuple(sorted({*failures, *(name for name, each in assents.items() if not each.is_bound)}))

    async def repeat_purge(self, version: str) -> bool:
        """Tells the trusted sites that it is purged for all, if it is. Says whether any has heard."""
        ruling, assents = self._ruling(version), dict[str, Assent]()
        if ruling.purged:
            await self._put(Motion(HearRulings((ruling,), "")), assents)
        return bool(assents)

    def _release(self, motion: str, sites: Iterable[str]) -> asyncio.Task[object]:
        ended = Motion(HearRulings((), motion))
        task: asyncio.Task[object] = asyncio.create_task(ask_each(self._sites, sites, MOVE, ended, BRIEF_S))
        self._releasing.add(task)
        task.add_done_callback(self._releasing.discard)
        return task

    def _ruling(self, version: str) -> Ruling:
        return self._home.catalog.state.rulings.get(version) or Ruling(version)

    def _guests_of(self, version: str) -> list[str]:
        """Those that may be using it. A rule never forces, so it needs their consent too."""
        known = self._home.catalog.state.versions.get(version)
        admitted = known.terms.guests if known and not known.purged else ()
        return [name for name, site in self._sites.others().items() if site.guest and name in admitted]

    async def _put(
        self, motion: Motion, assents: dict[str, Assent], guests: Iterable[str] = ()
    ) -> dict[str, WeightlineError]:
        """To every trusted site, also one that joins meanwhile. Fills `assents`, and gives the failures.

        Of the guests' answers, only a refusal counts.
        """
        _, failures = await ask_each(self._sites, guests, MOVE, motion, ANSWER_S)
        while unasked := [name for name in nearest_trusted(self._sites) if name not in assents | failures]:
            answers, more = await ask_each(self._sites, unasked, MOVE, motion, ANSWER_S)
            assents |= answers
            failures |= more
        known = self._home.known
        for name, tenure in {pair for assent in assents.values() for pair in assent.trusted.items()}:
            if name not in known or known[name].tenure < tenure:
                failures[name] = WeightlineError(Code.CATALOG_UNAVAILABLE, "it has only just joined")
        return failures

    async def _answer(self, sender: Site, motion: Motion) -> Assent:
        catalog, is_bound = self._home.catalog, True
        if motion.news:
            await self._home.submit(motion.news)
            if motion.news.rulings:
                await self._secure()
            versions = filter(None, (catalog.state.versions.get(each.name) for each in motion.news.rulings))
            is_bound = all(version.retired for version in versions)
        if motion.consent:
            # A restored catalog learns what runs only from its machines.
            await self._await_fleet()
            if catalog.recovering:
                raise WeightlineError.of(STILL_RECOVERING)
            if motion.consent.purge:
                refuse_new_purge(catalog.state, motion.consent.version)
            if motion.consent.rule:
                await self._hear_gate(motion.consent.version)
            await self._home.submit(motion.consent)
        trusted = {n: site.tenure for n, site in self._home.known.items() if not (site.guest or site.removed)}
        names = (
            [motion.consent.version]
            if motion.consent
            else [r.name for r in (motion.news or HearRulings(())).rulings]
        )
        return Assent(frozenset(self._cluster_ids()), trusted, is_bound, self._borrowers("".join(names[:1])))


def _require_all(failures: Mapping[str, WeightlineError], outcome: str) -> None:
    """Not a 503, which would tell the caller that the outcome is unknown."""
    for name, error in sorted(failures.items()):
        if error.reason.cause == "version_in_use":
            raise WeightlineError(Code.CONFLICT, f"{outcome}: in site {name}, {error}", error.reason.cause)
    if failures:
        message = (
            f"{outcome}, for lack of the consent of {listed(failures)} ({failures[min(failures)]}); "
            "try again later, or use force"
        )
        raise WeightlineError(Code.CONFLICT, message, "site_unreachable")
