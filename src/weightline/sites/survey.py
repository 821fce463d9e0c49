"""What the other sites know of a shared setting, and what has befallen them since it was made."""

import asyncio
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from weightline.common.waiting import within
from weightline.etcd.lasting import Lasting
from weightline.policy.retention import latest_save
from weightline.policy.sites.membership import news_in, own_site
from weightline.policy.sites.places import is_guest
from weightline.policy.sites.upheavals import Account, informed
from weightline.records.base import Data
from weightline.records.commands import HearRulings, MergeSites
from weightline.records.reasons import Code, WeightlineError
from weightline.records.retention import Retention
from weightline.records.sites import Site
from weightline.records.teams import Team
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.peers import ask_each, nearest_trusted
from weightline.sites.rulings import Hearsay, Lists

ANSWER_S = 1.5
ORIGIN_S = 2.0
REMOVAL_S = 4.0
MOST_AT_ONCE = 64


class Subjects(Data):
    models: tuple[str, ...] = ()
    teams: tuple[str, ...] = ()


ACCOUNT = Call("account", Subjects, Account)
INHERIT = Call("inherit", bool, bool)
"""From a site that is about to leave. The answer says whether all that it knows is now on record here."""


class Survey:
    """In each dictionary of answers, this site's own is under no name."""

    def __init__(self, sites: Sites, hearsay: Hearsay, lists: Lists) -> None:
        self._sites = sites
        self._catalog = sites.home.catalog
        self._hearsay = hearsay
        self._lists = lists
        sites.serve(INHERIT, lambda sender, _: self._hear(sender))
        sites.serve(ACCOUNT, lambda _, subjects: self._own(subjects))

    async def ask(self, subjects: Subjects, timeout_s: float = ANSWER_S) -> dict[str, Account]:
        """Of the trusted sites that answer. Their settings are recorded here."""
        sites = self._sites
        peers = filter(sites.is_reachable, nearest_trusted(sites))
        answers, _ = await ask_each(sites, peers, ACCOUNT, subjects, timeout_s)
        await self.record([each for answer in answers.values() for each in answer.settings])
        return answers | {"": await self._own(subjects)}

    async def ask_guests(self, names: Iterable[str]) -> dict[str, Account]:
        """A guest is told nothing, and believed only about its own restores."""
        sites, others = self._sites, self._sites.others()
        guests = [name for name in names if name in others and others[name].guest]
        answers, _ = await ask_each(sites, filter(sites.is_reachable, guests), ACCOUNT, Subjects(), ANSWER_S)
        return {
            name: replace(each, is_recovering=False, settings=[], latest={}) for name, each in answers.items()
        }

    async def catch_up(self, subjects: Subjects) -> dict[str, Account]:
        """Call it before a setting, which replaces only what this site has seen.

        For a site that is away, its list at the origin answers.
        """
        answers, others = await self.ask(subjects), self._sites.others()
        if silent := {
            _identity(others[name]) for name in nearest_trusted(self._sites) if name not in answers
        }:
            for each in await self._lists_of(silent, but={each.cluster for each in answers.values()}):
                rules, teams = map(each.retention.get, subjects.models), map(each.teams.get, subjects.teams)
                await self.record([*filter(None, rules), *filter(None, teams)])
        return answers

    async def hear_of_removal(self) -> bool:
        """A site that was away may have been removed. False if neither a site nor the origin can say."""
        sites, me, peers = self._sites, self._sites.me, nearest_trusted(self._sites)
        if me is None or not peers or any(map(sites.is_reachable, peers)) or sites.home.is_drill():
            return True
        try:
            lists = await within(self._lists(), ORIGIN_S)
        except (WeightlineError, TimeoutError):
            return False
        heard = news_in(
            {me.name: me}, (each.sites[me.name] for each in lists.values() if me.name in each.sites)
        )
        if removals := tuple(site for site in heard if site.removed):
            await sites.home.submit(MergeSites(removals))
        return True

    async def precede_removal(self, name: str, force: bool) -> None:
        """What the site has acknowledged and told nobody must stay in the fleet."""
        sites, leaving = self._sites, self._sites.home.known.get(name)
        if leaving is None or leaving.guest or is_guest(sites.home.known):
            return
        if leaving.own:
            problem = "no other trusted site has taken over"
            peers = nearest_trusted(sites)
            heirs = await ask_each(sites, filter(sites.is_reachable, peers), INHERIT, True, REMOVAL_S)
            is_heard = not peers or any(heirs[0].values())
        else:
            problem = "neither it nor the origin has told this site of"
            is_heard = name not in sites.others() or await self._inherit_from(leaving)
        if not (is_heard or force):
            message = (
                f"{name} was not removed, since {problem} the revocations, retirements, rules and quotas "
                "that only it may know; try again later, or use --force and then repeat those"
            )
            raise WeightlineError(Code.CONFLICT, message, "site_unheard")

    async def _inherit_from(self, leaving: Site) -> bool:
        """From its list at the origin, and from the site itself. Either has all that it has acknowledged."""
        lists, has_answered = await asyncio.gather(
            self._lists_of({_identity(leaving)}, REMOVAL_S), self._hear(leaving)
        )
        for each in lists:
            if not each.sites[leaving.name].removed:
                await self._hearsay.record_rulings(each.rulings.values())
                await self._hearsay.record(*each.standing)
        return has_answered or bool(lists)

    async def _hear(self, site: Site) -> bool:
        with suppress(TimeoutError):
            if self._sites.is_reachable(site.name):
                return await within(self._hearsay.compare(site.name), REMOVAL_S)
        return False

    async def _lists_of(
        self, sites: Collection[tuple[str, str, int]], timeout_s: float = ORIGIN_S, but: Collection[str] = ()
    ) -> list[Lasting]:
        """There are none while the origin is away."""
        with suppress(WeightlineError, TimeoutError):
            lists = (await within(self._lists(but=but), timeout_s)).values()
            return [each for each in lists if (site := own_site(each.sites)) and _identity(site) in sites]
        return []

    async def precede_save(self, model: str, guests: Iterable[str]) -> None:
        """Lets the name's rule hear of any upheaval first, so that it does not spare the new tag for that."""
        state = self._catalog.state
        if model in state.retention and state.retention[model].last:
            trusted, others = await asyncio.gather(self.ask(Subjects((model,))), self.ask_guests(guests))
            if rule := state.retention.get(model):
                await self.record([informed(rule, state.sites, trusted | others)])

    async def record(self, settings: Sequence[Retention | Team]) -> None:
        news = tuple(dict.fromkeys(filter(self._catalog.state.news_in, settings)))
        for first in range(0, len(news), MOST_AT_ONCE):
            await self._sites.home.submit(HearRulings((), facts=news[first : first + MOST_AT_ONCE]))

    async def _own(self, subjects: Subjects) -> Account:
        catalog, state = self._catalog, self._catalog.state
        await catalog.barrier(ANSWER_S)
        rules, teams = map(state.retention.get, subjects.models), map(state.teams.get, subjects.teams)
        return Account(
            catalog.generation,
            catalog.has_lost_writes,
            catalog.recovering,
            [*filter(None, rules), *filter(None, teams)],
            {model: latest_save(state, model) for model in subjects.models},
            frozenset(m for m in subjects.models if any(map(state.versions.get, state.tags.get(m, ())))),
            catalog.cluster,
        )


def _identity(site: Site) -> tuple[str, str, int]:
    return site.fleet, site.name, site.tenure
