"""The leader's dealings with one other site over the starts that it has given it.

All that is owed follows from the catalog, so a new leader goes on where the last one stopped.
"""

import asyncio
import hmac
import logging
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from heapq import nlargest
from operator import itemgetter
from random import Random

from msgspec import msgpack

from weightline.controller.api.across.hearing import hear
from weightline.controller.api.across.hosting import WATCH_S
from weightline.controller.api.across.own_site import OwnSite
from weightline.controller.leader.series import DAY_S
from weightline.etcd.lasting import Lasting
from weightline.records import commands
from weightline.records.anywhere import AWAITING_SITE, SITE_UNREACHABLE, Dealings, RemoteStart, Split
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import ENDED_STATES, State
from weightline.records.teams import team_asking
from weightline.sites import shares
from weightline.sites.shares import MOST_STARTS

ANSWER_S = 5.0
RETRY_S = 0.25
WATCH_PAUSE_S = 0.005
LAPSES_S = DAY_S / 2
"""The other site keeps a share's key for a day."""
MOST_CLAIMED = 10_000
_ID_CHARACTERS = 24
"""A request has so many, and they hold a start's time. A guest must not fill the catalog with longer ones."""

log = logging.getLogger(__name__)


async def persist(step: Callable[[], Awaitable[bool]]) -> None:
    """Repeats a step until it says that it is done."""
    while True:
        with suppress(WeightlineError):
            if await step():
                return
        await asyncio.sleep(RETRY_S)


class Courier:
    def __init__(self, own: OwnSite, site: str, rng: Random) -> None:
        self._own, self._site, self._rng = own, site, rng
        self._core = own.core
        self._catalog, self._state = own.core.catalog, own.core.catalog.state
        self._starts = self._state.remote_starts_at[site]
        self._watch = shares.Watch(0, 0)
        self._is_silent = False
        self._hear = partial(hear, own.core, site)
        self._reminded: dict[tuple[str, int], int] = {}
        """By split and share, the latest generation of that site's catalog that was given it again."""

    @property
    def _is_guest(self) -> bool:
        return self._site not in self._state.sites or self._state.sites[self._site].guest

    async def deliver(self, name: str, number: int) -> bool:
        """Hands over one share of a split."""
        plan = self._state.splits.get(name)
        remotes = self._among(plan.shares[number].ids) if plan else []
        if plan is None or not any(each.split and not each.declined for each in remotes):
            return True
        stopped = tuple(each.name for each in remotes if each.start.state is State.STOPPING)
        take = await self._take_of(plan, number, stopped)
        try:
            news = await self._core.sites.ask(self._site, shares.TAKE, take, ANSWER_S)
        except WeightlineError as error:
            cause = SITE_UNREACHABLE if error.reason.cause == SITE_UNREACHABLE else AWAITING_SITE
            reason = Reason(
                Code.STALLED, f"the site {self._site} has yet to take it: {str(error)[:300]}", cause
            )
            untold = [e.name for e in remotes if e.start.reason and e.start.reason.message != reason.message]
            if untold and not self._is_silent:
                await self._core.submit(commands.NoteSilence(self._site, reason, tuple(untold)))
            raise
        await self._hear(news)
        return not any(each.split and not each.declined for each in self._among(plan.shares[number].ids))

    def owes_reminder(self, remote: RemoteStart) -> bool:
        """Whether the site has been restored since it took the start's share, and may have lost the key."""
        if (plan := self._state.splits.get(remote.taken_from)) is None:
            return False
        held_in = self._reminded.get((plan.name, remote.share), plan.shares[remote.share].generation)
        return bool(plan.key) and held_in < remote.told_at[0]

    async def remind(self, name: str, number: int) -> bool:
        """Has the site keep the split again, for the day that this one is restored too."""
        if plan := self._state.splits.get(name):
            news = await self._core.sites.ask(self._site, shares.TAKE, await self._take_of(plan, number))
            self._reminded[name, number] = news.generation
        return True

    async def _take_of(self, plan: Split, number: int, stopped: tuple[str, ...] = ()) -> shares.Take:
        await self.make_secret()
        held = shares.SealedSplit(encoded := msgpack.encode(plan), _seal(self._secret, encoded))
        has_lapsed = abs(self._core.now() - plan.created_at) > LAPSES_S
        team = self._state.teams.get(team_asking(plan.spec, self._state.teams))
        return shares.Take(held, number, self._catalog.generation, stopped, has_lapsed, team)

    async def stop_lost(self) -> bool:
        """A site that has been removed is told when it joins again."""
        while self._site in self._core.sites.others() and self._dealings.unstopped:
            ids = tuple(self._dealings.unstopped)[:MOST_STARTS]
            await self._core.sites.ask(self._site, shares.LOOK, shares.Look(ids, stop=True), ANSWER_S)
            heard = Dealings(self._site, unstopped=dict.fromkeys(ids, False))
            await self._core.submit(commands.NoteDealings(heard))
        return True

    async def stop(self) -> bool:
        owed = [each for each in self._starts.values() if each.owes_stop and not each.split]
        await self._look(owed, stop=True)
        return not any(each.owes_stop for each in self._among(each.name for each in owed))

    async def follow(self) -> bool:
        """Commits what becomes of the starts. A new session covers only what follows, so it looks at all."""
        while self._starts:
            try:
                watch, self._watch = self._watch, shares.Watch(0, 0)
                changes = await self._core.sites.ask(self._site, shares.WATCH, watch, WATCH_S + 3.0)
                if changes.session != watch.session and not await self._look(list(self._starts.values())):
                    return False
            except WeightlineError as error:
                await self._note_silence(error)
                raise
            await self._hear(changes.news)
            self._watch, self._is_silent = shares.Watch(changes.session, changes.upto), False
            await asyncio.sleep(WATCH_PAUSE_S)
        return True

    async def _note_silence(self, error: WeightlineError) -> None:
        def is_told(remote: RemoteStart) -> bool:
            return remote.declined or bool(
                remote.start.reason and remote.start.reason.cause == SITE_UNREACHABLE
            )

        self._is_silent = True
        if not all(map(is_told, self._starts.values())):
            message = (
                f"the site {self._site} does not answer, so this is how it last stood: {str(error)[:300]}"
            )
            await self._core.submit(
                commands.NoteSilence(self._site, Reason(Code.STALLED, message, SITE_UNREACHABLE))
            )

    async def _look(self, remotes: Sequence[RemoteStart], stop: bool = False) -> bool:
        """Returns whether the site told of each that it has taken."""
        is_whole = True
        for first in range(0, len(remotes), MOST_STARTS):
            part = remotes[first : first + MOST_STARTS]
            taken = {each.name: each.start.spec.version for each in part if not each.split}
            look = shares.Look(tuple(each.name for each in part), taken, stop)
            news = await self._core.sites.ask(self._site, shares.LOOK, look, ANSWER_S)
            await self._hear(news)
            is_whole &= taken.keys() <= {view.id for view in news.starts}
        return is_whole

    def _among(self, ids: Iterable[str]) -> list[RemoteStart]:
        return list(filter(None, map(self._starts.get, ids)))

    @property
    def _dealings(self) -> Dealings:
        return self._state.dealings.get(self._site) or Dealings(self._site)

    @property
    def _secret(self) -> bytes:
        return self._dealings.secret

    async def make_secret(self) -> bool:
        if self._is_guest and not self._secret:
            await self._core.submit(
                commands.NoteDealings(Dealings(self._site, secret=self._rng.randbytes(32)))
            )
            await self._core.recovery.try_to_secure()
        return True

    async def _proved(self, all_held: Sequence[shares.SealedSplit]) -> list[shares.SealedSplit]:
        """Those with a seal of this site's. The restore may have lost its secret, which is a lasting fact."""

        def sealed(lists: Iterable[Lasting]) -> list[shares.SealedSplit]:
            secrets = {secret for facts in lists for site, secret in facts.seals if site == self._site}
            return [
                held
                for held in all_held
                for seals in [(_seal(secret, held.split) for secret in {self._secret, *secrets})]
                if held.seal and any(hmac.compare_digest(held.seal, seal) for seal in seals)
            ]

        recovery = self._core.recovery
        if len(sound := sealed([recovery.facts])) == len(all_held):
            return sound
        return sealed([recovery.facts, *(await recovery.lists_at_origin(recovery.saver_ids())).values()])

    async def recall(self) -> bool:
        """After a restore, takes back every split of which the site has a share, with its key."""
        core, generation, after = self._core, self._catalog.generation, None
        while True:
            page = await core.sites.ask(self._site, shares.RECALL, shares.Recall(generation, after), ANSWER_S)
            sound = await self._proved(page.held) if self._is_guest else page.held
            if len(sound) < len(page.held):
                log.warning("a guest handed back shares that it cannot prove", extra={"site": self._site})
            if sound and not await self._restore([msgpack.decode(held.split, type=Split) for held in sound]):
                return False
            if page.next is None or page.next <= (after or ""):
                newest = nlargest(MOST_CLAIMED, page.claimed.items(), key=itemgetter(1))
                claimed = {request[:_ID_CHARACTERS]: id[:_ID_CHARACTERS] for request, id in newest}
                await core.submit(commands.NoteDealings(Dealings(self._site, generation, claimed=claimed)))
                return True
            after = page.next

    async def _restore(self, plans: list[Split]) -> bool:
        own, versions = self._own, {id: plan.spec.version for plan in plans for id in plan.ids}
        ended = tuple(start.name for start in await own.read(list(versions)) if start.state in ENDED_STATES)
        await self._core.submit(commands.RestoreSplits(own.name, tuple(plans), ended))
        keys = [commands.SplitStarts(p.key, p.spec, len(p.ids), p.regions, recalled=p.ids) for p in plans]
        await asyncio.gather(*(own.submit_again(each) for each in keys if each.key))
        return await own.bury_lost(versions)


def _seal(secret: bytes, split: bytes) -> bytes:
    return secret and hmac.digest(secret, split, "sha256")
