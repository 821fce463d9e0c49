"""This site's word on other sites' proposals to retire or purge a version.

A consent is committed, and is among the lasting facts, before its asker hears of it. It then binds this site
until it hears how the proposal has ended. A refusal is committed too, and is final.
journal/standing-consents.md has the argument.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress

from msgspec.structs import replace

from weightline.origin.tasks import in_parallel
from weightline.policy.needs import refuse_new_purge
from weightline.policy.sites.consents import asker_of, consents_to, has_lost_its_asker, is_orphaned
from weightline.policy.sites.quorum import seat_of
from weightline.records.base import Data
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.commands import GiveConsent, HearRulings, RetireVersion
from weightline.records.consents import Consent, Proposal
from weightline.records.levels import CONSENTS_LEVEL, require_format
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.retention import Retention
from weightline.records.rulings import MOST_RULINGS, Ruling
from weightline.records.sites import Site
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.peers import nearest_trusted

ANSWER_S = 4.0
BRIEF_S = 1.5
"""For an answer that nothing rests on."""
INQUIRE_EVERY_S = 2.0


class Motion(Data):
    """The site commits what is given of these two, in this order. Release 0.9.0 knows only this call."""

    news: HearRulings | None = None
    consent: GiveConsent | None = None


class Asking(Data):
    proposals: list[Proposal]
    rulings: tuple[Ruling, ...]
    rule: Retention | None
    """That of those proposals which have one, with its upheavals."""


class Assent(Data):
    clusters: frozenset[str]
    """The ids under which the origin has this site's versions."""
    trusted: dict[str, int]
    """The tenures of the trusted sites that it knows, to any of which it may have given the version."""
    is_bound: bool
    """The news is in force here."""
    borrowers: frozenset[str] | None = frozenset()
    """None keeps a site of 0.9.0 from going on without any other."""
    guests: dict[str, int] = {}
    """As `trusted`."""
    refusals: dict[str, Reason] = {}
    """By version, for an `Asking`. It consents to the rest."""


class Inquiry(Data):
    consents: list[Consent]
    wants_back: bool = False
    """The site is about to use the versions, so a rule's proposal ends unless it has been carried."""


MOVE = Call("motion", Motion, Assent)
ASK = Call("ask_consent", Asking, Assent)
INQUIRE = Call("inquire_of_proposals", Inquiry, HearRulings, from_guests=True)

log = logging.getLogger(__name__)


def is_refusal(error: WeightlineError) -> bool:
    """Otherwise the site has yet to say."""
    return error.reason.code is Code.CONFLICT and error.reason.cause != "upgrade_unfinished"


class Consents:
    def __init__(
        self,
        sites: Sites,
        secure: Callable[[], Awaitable[None]],
        await_fleet: Callable[[], Awaitable[None]],
        cluster_ids: Callable[[], set[str]],
        hear_gate: Callable[[str], Awaitable[None]],
        keep_files: Callable[[str], Awaitable[bool]],
    ) -> None:
        """`keep_files` tells the origin that this cluster has a version. False if its purge has begun."""
        self._sites, self._home, self._state = sites, sites.home, sites.home.catalog.state
        self._secure = secure
        self._await_fleet = await_fleet
        self._cluster_ids = cluster_ids
        self._hear_gate = hear_gate
        self._keep_files = keep_files
        sites.serve(MOVE, lambda _, motion: self._answer_motion(motion))
        sites.serve(ASK, self._answer)

    async def run(self) -> None:
        """An asker tells the outcome only once, and only to the sites that it then reaches."""
        while True:
            await asyncio.sleep(INQUIRE_EVERY_S)
            if self._state.consents_by_version and self._home.leads and not self._home.catalog.recovering:
                standing = self._standing(self._state.consents_by_version)
                orphans = [each for each in standing if self._is_orphaned(each)]
                try:
                    await self._inquire(each for each in standing if not self._is_orphaned(each))
                    await in_parallel(self._end_orphan, orphans)
                except Exception as error:  # Nothing that the origin answers may stop the controller.
                    log.info("cannot end the consents that a removal has left yet: %r", error)

    async def ask_back(self, versions: Iterable[str]) -> None:
        """Call it before a use. It costs nothing unless this site has given one of them up."""
        await self._inquire((each for each in self._standing(versions) if not each.purge), wants_back=True)

    def _standing(self, versions: Iterable[str]) -> list[Consent]:
        return [each for name in versions for each in consents_to(self._state, name) if each.asker]

    async def _inquire(self, consents: Iterable[Consent], wants_back: bool = False) -> None:
        by_site, askees = defaultdict[str, list[Consent]](list), dict[str, int]()
        for each in consents:
            sites = self._who_may_carry(each)
            askees[each.name] = len(sites)
            for site in sites:
                by_site[site].append(each)

        def is_last_word(ended: Consent) -> bool:
            """One site that has no record of a proposal says nothing of the others that go on with it."""
            askees[ended.name] = askees.get(ended.name, 0) - 1
            return askees[ended.name] == 0

        async def ask(site: str) -> None:
            for first in range(0, len(by_site[site]), MOST_RULINGS):
                inquiry = Inquiry(by_site[site][first : first + MOST_RULINGS], wants_back)
                with suppress(WeightlineError):
                    news = await self._sites.ask(site, INQUIRE, inquiry, BRIEF_S if wants_back else ANSWER_S)
                    news = replace(news, consents=tuple(filter(is_last_word, news.consents)))
                    if news.rulings or news.consents:
                        await self._home.submit(news)

        await asyncio.gather(*map(ask, filter(self._sites.is_reachable, by_site)))

    def _who_may_carry(self, consent: Consent) -> list[str]:
        """Once its asker is removed, each trusted site that has consented takes the proposal up itself."""
        if not has_lost_its_asker(self._state.sites, consent):
            return [asker_of(consent)]
        is_guest = self._sites.me and self._sites.me.guest
        return nearest_trusted(self._sites) if is_guest and not consent.by_rule else []

    def _is_orphaned(self, consent: Consent) -> bool:
        return self._home.is_drill() or is_orphaned(self._state.sites, consent)

    async def _end_orphan(self, consent: Consent) -> None:
        """The asker may not know of the removal, and a rule's consent lets it delete the files.

        It announces that at the origin, and then reads this site's list. So one of the two sees the other.
        """
        me, name = self._sites.me, consent.version
        if consent.by_rule and me and not (me.guest or self._home.is_drill()):
            await self._secure()
            if name in self._state.versions and not await self._keep_files(name):
                await self._home.submit(RetireVersion(name, force=True))
        await self._home.submit(HearRulings((), consents=(consent.as_ended(),)))

    async def _answer(self, sender: Site, asking: Asking) -> Assent:
        require_format(self._home.catalog.format, CONSENTS_LEVEL, "standing consents")
        refusals: dict[str, Reason] = {}

        async def consider(proposal: Proposal) -> None:
            rule = None if proposal.purge else proposal.rule and asking.rule
            consent = proposal.consent_for(seat_of(sender))
            try:
                await self._give(GiveConsent(proposal.name, "", proposal.purge, rule, consent))
            except WeightlineError as error:
                if not is_refusal(error):
                    raise
                await self._home.submit(HearRulings((), consents=(consent.as_ended(),)))
                refusals[proposal.name] = error.reason

        if asking.rulings:
            await self._home.submit(HearRulings(asking.rulings))
        await in_parallel(consider, asking.proposals, len(asking.proposals))
        if len(refusals) < len(asking.proposals):
            await self._secure()
        return replace(self._assent(asking.rulings), refusals=refusals)

    async def _answer_motion(self, motion: Motion) -> Assent:
        if motion.news:
            await self._home.submit(motion.news)
            if motion.news.rulings:
                await self._secure()
        if motion.consent:
            await self._give(motion.consent)
        return self._assent(motion.news.rulings if motion.news else ())

    async def _give(self, consent: GiveConsent) -> None:
        # A restored catalog learns what runs only from its machines.
        await self._await_fleet()
        if self._home.catalog.recovering:
            raise WeightlineError.of(STILL_RECOVERING)
        if consent.purge:
            refuse_new_purge(self._state, consent.version)
        if consent.rule:
            await self._hear_gate(consent.version)
        await self._home.submit(consent)

    def _assent(self, rulings: Iterable[Ruling]) -> Assent:
        versions = filter(None, (self._state.versions.get(each.name) for each in rulings))
        members = [site for site in self._home.known.values() if not site.removed]
        return Assent(
            frozenset(self._cluster_ids()),
            {site.name: site.tenure for site in members if not site.guest},
            all(version.retired for version in versions),
            None,
            {site.name: site.tenure for site in members if site.guest},
        )
