"""One set of names: a site imports a version at its first use, from the origin or a trusted site."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import suppress

from msgspec.structs import replace

from weightline.catalog.archive import with_files
from weightline.common.waiting import within
from weightline.origin.layout import Claim
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.policy.needs import in_use
from weightline.policy.retention import latest_save
from weightline.policy.sites.places import may_hold
from weightline.records import commands
from weightline.records.base import Data
from weightline.records.catalog import STILL_RECOVERING
from weightline.records.names import check_version, version_of
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import Fact, Taken
from weightline.records.sites import Site
from weightline.records.teams import NamedToken, Team, owner_of
from weightline.records.versions import Version
from weightline.sites.ancestry import Ancestry
from weightline.sites.calls import Call
from weightline.sites.fleet import Sites
from weightline.sites.peers import ask_each, listed, nearest_trusted, shares_names
from weightline.sites.quorum import NO_MAJORITY, Quorum
from weightline.sites.registrar import Registrar
from weightline.sites.rulings import FIRST_WAIT_S, TELL, Hearsay

WAIT_S = 4.0
"""A caller waits this long. The import goes on, since a large manifest may take longer."""
BATCH_WAIT_S = 1.5
"""For a command whose other items must not wait, and that is repeated for those that it refuses."""
IMPORT_S = 30.0
ORIGIN_ALONE_S = 0.7
"""Other sites are asked once the origin has taken this long."""
ASK_MORE_S = 0.5
SECOND_OPINION_S = 1.5
"""Once the origin is known to lack a claim, other sites have this long to show that it has lost one."""
TELL_S = 1.5
"""A save waits this long for a site that seems to be there."""
ASKED_FIRST = 2
RETRY_S = 5.0
MOST_AT_ONCE = 256
FREE_FOR_S = 10.0


class Search(Data):
    version: str
    beyond: bool = False
    """Also at the origin, and for a guest among all sites."""
    reads_owner: bool = False
    """A guest of release 0.8.0 ignores `Finding.owner`, so it is told of the team first."""


class Finding(Data):
    claim: Claim | None = None
    retired: bool = False
    purged: bool = False
    is_free: bool = False
    """The origin has no such claim."""
    was_claimed: bool = False
    """It may have lost one, so the name is free only if every trusted site says that it lacks the version."""
    taken: Taken | None = None
    """What a site knows of a version that it lacks."""
    owner: Team | None = None
    """For a guest, which must know the version's team before any other team's caller can see it there."""


FIND = Call("find_version", Search, Finding, from_guests=True)


class SharedNames:
    """Any controller imports. A claim never changes, so it does not matter who supplies it."""

    def __init__(
        self, sites: Sites, stores: Stores, hearsay: Hearsay, secure: Callable[[], Awaitable[None]]
    ) -> None:
        self._secure = secure
        self._sites = sites
        self._catalog = sites.home.catalog
        self._stores = stores
        self.hearsay = hearsay
        self.before_use: Callable[[list[str]], Awaitable[object]]
        self.registrar = Registrar(sites, stores)
        self.quorum = Quorum(sites, hearsay, stores)
        self.hear_all = hearsay.hear_all
        self.hear_surely = hearsay.hear_surely
        self._importing: dict[str, asyncio.Task[WeightlineError | None]] = {}
        self._shown_free: dict[str, int] = {}
        """By name, the catalog's generation at a publisher's look."""
        self._unnoted: asyncio.Queue[Claim] = asyncio.Queue()
        self._ancestry = Ancestry(lambda: self._catalog.state, self._make_known)
        sites.serve(FIND, self._answer)
        sites.serve(TELL, lambda _, told: self._record(*told))

    @property
    def are_shared(self) -> bool:
        return shares_names(self._sites)

    @property
    def is_guest(self) -> bool:
        return bool(self._sites.me and self._sites.me.guest)

    def refuse_in_guest(self, action: str) -> None:
        if self.is_guest:
            message = f"this site is a guest, so it cannot {action}; ask a trusted site"
            raise WeightlineError(Code.FORBIDDEN, message, "guest")

    def is_taken_by_another(self, claim: Claim) -> bool:
        known = self._catalog.state.taken.get(claim.manifest.version)
        return known is not None and not claim.taken.agrees_with(known)

    async def consult_register(self, name: str) -> bool:
        """Records what the origin's register has of the name. Returns whether that shows it to be free."""
        if contents := await self.registrar.contents_of(name):
            await self._record(Taken(name, contents))
        return contents == ()

    def note_free(self, name: str) -> None:
        """For a publisher's look, so that a save which follows at once need not look again."""
        if self.are_shared:
            self._shown_free[name] = self._catalog.generation
            asyncio.get_running_loop().call_later(FREE_FOR_S, self._shown_free.pop, name, None)

    async def make_known_to_save(self, name: str) -> None:
        """A rival may come after any look. It is the claim and the vote that keep that one apart."""
        if self._shown_free.pop(name, None) != self._catalog.generation or name in self._catalog.state.taken:
            await self.make_known([name])

    async def announce_again(self, saved: Version) -> None:
        """For a repeated save, whose first try may have ended just after the claim."""

        async def enter() -> None:
            with suppress(WeightlineError, TimeoutError):
                await within(self.registrar.enter(taken), WAIT_S)

        if self.are_shared:
            taken = Taken.by(saved)
            await asyncio.gather(self.announce(taken), enter())

    async def announce(self, *facts: Fact) -> set[str]:
        """Call it before that is acknowledged. Returns the sites that will hear of it only later."""
        if self.is_guest or not self.are_shared:
            return set()
        peers = nearest_trusted(self._sites)
        told, _ = await ask_each(self._sites, filter(self._sites.is_reachable, peers), TELL, facts, TELL_S)
        return set(peers).difference(told)

    async def spread(self, setting: Fact) -> set[str]:
        """As `announce`, for a setting that must also outlast a restore."""
        unheard = asyncio.ensure_future(self.announce(setting))
        try:
            await self._secure()
        except WeightlineError as error:
            missed = f"; {listed(sites)} may go on by the earlier setting" if (sites := await unheard) else ""
            raise WeightlineError.of(replace(error.reason, message=f"{error}{missed}")) from None
        return await unheard

    async def _record(self, *facts: Fact) -> bool:
        await self.hearsay.record(*facts)
        if any(isinstance(fact, Team | NamedToken) for fact in facts):
            await self._secure()
        return True

    async def run(self) -> None:
        """Tells the origin of imports, behind them. Until then, this site's consent protects their files."""
        while claim := await self._unnoted.get():
            try:
                await self._stores.origin.adopt(claim, self._catalog.cluster)
            except Exception:  # Nothing that the origin answers may stop the controller.
                self._unnoted.put_nowait(claim)
                await asyncio.sleep(RETRY_S)

    async def import_adopted(self) -> None:
        """A restore misses an import of which the origin had no note, while machines bring back its users."""
        if self._catalog.has_lost_writes and self.are_shared:
            state = self._catalog.state
            named = (name for each in state.deployments.values() for name in each.needed_versions)
            needed = {
                *in_use(state),
                *map(version_of, named),
                *(a.version for a in state.attachments.values()),
            }
            await self.make_usable(sorted(needed - state.versions.keys()))

    async def keep_importing_adopted(self) -> None:
        """An adoption tries only once, and a machine may return at any time."""
        while True:
            await asyncio.sleep(RETRY_S)
            if self._sites.home.leads and not self._catalog.recovering:
                with suppress(WeightlineError):
                    await self.import_adopted()

    async def prepare(self, command: commands.Command) -> None:
        match command:
            case commands.SteerPods() | commands.AdoptServers():
                with suppress(WeightlineError, TimeoutError):
                    await within(self.make_usable(_versions_in(command)), BATCH_WAIT_S)
            case commands.StopStarts() | commands.WarmVersion(copies=0):
                await self.make_known(_versions_in(command))
            case _:
                await self.make_usable(_versions_in(command))

    async def make_usable(self, versions: Iterable[str]) -> None:
        await self.make_known(names := list(map(version_of, versions)))
        await self.before_use(names)

    async def make_known(self, versions: Iterable[str]) -> None:
        """Returns once the image has those that exist, and that this site may know of."""
        known = self._catalog.state.versions
        if not (missing := [name for name in dict.fromkeys(map(version_of, versions)) if name not in known]):
            return
        # Until then, this controller may not even know that it is a site's.
        await self._catalog.barrier(WAIT_S)
        if not self.are_shared and not (missing := list(filter(self._was_the_fleets, missing))):
            return
        now = asyncio.get_running_loop().time
        try:
            async with asyncio.timeout_at(until := now() + WAIT_S):
                troubles = await in_parallel(self._make_known, missing, MOST_AT_ONCE)
        except TimeoutError:
            troubles = [_nobody_answers(name) for name in missing if name not in known]
        if trouble := next(filter(None, troubles), None):
            raise trouble
        await self._ancestry.trace(missing, until - now())

    def _was_the_fleets(self, name: str) -> bool:
        """A site that has been removed keeps the versions of which it had heard."""
        me, taken = self._sites.me, self._catalog.state.taken.get(name)
        return bool(me and me.removed and taken and not taken.tentative and not self._sites.home.is_drill())

    async def _make_known(self, name: str) -> WeightlineError | None:
        if earlier := self._importing.get(name):
            # It may have begun before the version was saved, so only its success counts.
            await asyncio.shield(earlier)
        if name in self._catalog.state.versions:
            return None
        if name not in self._importing:
            self._importing[name] = asyncio.create_task(self._try_to_import(name))
        return await asyncio.shield(self._importing[name])

    async def _try_to_import(self, name: str) -> WeightlineError | None:
        try:
            await self._import(name)
            return None
        except WeightlineError as error:
            return error
        finally:
            del self._importing[name]

    async def _import(self, name: str) -> None:
        catalog = self._catalog
        if not could_exist(name):
            return
        if catalog.recovering:
            raise WeightlineError.of(STILL_RECOVERING)
        was_ruled = name in catalog.state.rulings
        found, is_informed = await asyncio.gather(self._find_surely(name), self.hearsay.catch_up())
        if name in catalog.state.rulings and not was_ruled:
            found = await self._find_surely(name)
        if found.claim:
            await self.hearsay.record(*filter(None, [found.owner]))
            retired = found.retired or name in catalog.state.rulings
            if not (retired or self.is_guest or is_informed):
                retired = await self._is_listed_as_retired(name)
            # This site's own publish may have been interrupted after its claim.
            is_own = found.claim.cluster == catalog.cluster
            save = found.claim.to_save(found.claim.warm if is_own else 0, retired, found.purged)
            if not (is_own or found.purged):
                latest = latest_save(catalog.state, name.rpartition(":")[0])
                save = replace(save, taken_in_at=max(latest, self._sites.home.now()))
            await self._sites.home.submit(save)
            if not (self.is_guest or found.purged):
                self._unnoted.put_nowait(found.claim)
        elif not found.is_free:
            raise _nobody_answers(name)

    async def _is_listed_as_retired(self, name: str) -> bool:
        """For a site that may have joined since, and that no other has told."""
        with suppress(WeightlineError):
            ruled = await self.hearsay.ruled_elsewhere(FIRST_WAIT_S)
            return name in self._catalog.state.rulings or any(each.name == name for each in ruled)
        return False

    async def _find(self, name: str) -> Finding:
        """Asks the origin, then the nearest sites and then all, each as soon as those before fail or lag."""
        peers, now = nearest_trusted(self._sites), asyncio.get_running_loop().time
        rounds = [each for each in (peers[:ASKED_FIRST], peers[ASKED_FIRST:]) if each]
        asking = [] if self.is_guest else [asyncio.create_task(self._ask_origin(name))]
        asking += [asyncio.create_task(self._ask_mirrors(name))] if self._stores.mirrors else []
        is_free, next_at, end_at = False, now() + ORIGIN_ALONE_S, now() + IMPORT_S
        was_claimed, silent = False, set(peers)
        try:
            while (asking or rounds) and now() < end_at:
                if rounds and (not asking or now() >= next_at):
                    search = Search(name, not is_free and (self.is_guest or rounds[0][0] == peers[0]), True)
                    asking += [asyncio.create_task(self._ask_site(p, search, silent)) for p in rounds.pop(0)]
                    next_at = now() + (0 if is_free else ASK_MORE_S)
                patience_s = (next_at if rounds else end_at) - now()
                await asyncio.wait(asking, timeout=max(patience_s, 0.001), return_when="FIRST_COMPLETED")
                for task in [task for task in asking if task.done()]:
                    asking.remove(task)
                    if (found := task.result()).claim or (found.is_free and self.is_guest):
                        return found
                    if found.is_free:
                        is_free, end_at = True, min(end_at, now() + SECOND_OPINION_S)
                        was_claimed |= found.was_claimed
        finally:
            for task in asking:
                task.cancel()
        if (was_claimed or (is_free and name in self._catalog.state.taken)) and silent:
            message = f"the origin has lost records that tell of {name}, and {listed(silent)} cannot be asked"
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "import_failed")
        return Finding(is_free=is_free)

    async def _find_surely(self, name: str) -> Finding:
        """The origin may have been set back, so only a majority of the sites can show that a name is free."""
        taken = self._catalog.state.taken
        before = taken.get(name)
        if not (found := await self._find(name)).is_free or self.is_guest:
            return found
        try:
            await self.quorum.poll(name)
        except WeightlineError as error:
            if error.reason.cause == NO_MAJORITY:
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, str(error), "import_failed") from None
            raise
        return found if taken.get(name) == before else await self._find(name)

    async def _is_saved(self, claim: Claim, origin: Origin) -> bool:
        """A claim counts once a majority has voted for it, which the register shows even in a cut."""
        name, taken = claim.manifest.version, self._catalog.state.taken
        if name not in taken or taken[name].tentative:
            await self.consult_register(name)
        if name not in taken or taken[name].tentative:
            if not await self.quorum.agree_on(claim.taken, origin):
                return False
            await self.registrar.enter(claim.taken)
        return not self.is_taken_by_another(claim)

    async def _ask_origin(self, name: str) -> Finding:
        try:
            known, origin = self._catalog.state.taken.get(name), self._stores.origin
            (claim, was_claimed), purged, was_shown_free = await asyncio.gather(
                origin.sure_claim_of(name),
                origin.is_purged(name),
                asyncio.sleep(0, False) if known else self.consult_register(name),
            )
            if claim is None or not await self._is_saved(claim, origin):
                is_shown_free = (was_shown_free and not claim) or await self.consult_register(name)
                return Finding(is_free=True, was_claimed=was_claimed or not is_shown_free)
            # A cluster outside the fleet purges without asking, so it must be able to see this one first.
            # It may have a member's name, but it has told the fleet of no save.
            is_the_fleets = known and not known.tentative and claim.site in self._sites.others()
            if not (purged or is_the_fleets):
                purged = not await origin.note_saved(name, self._catalog.cluster)
        except WeightlineError:
            return Finding()
        return Finding(claim, purged, purged)

    async def _ask_mirrors(self, name: str) -> Finding:
        """Only for what another site of the fleet has saved, and only once this one knows what is retired."""
        if (taken := self._catalog.state.taken.get(name)) and not taken.tentative:
            await asyncio.sleep(ORIGIN_ALONE_S)
            with suppress(WeightlineError):
                claim, purged = await self._stores.settled_claim(name, taken)
                if claim and claim.site in self._sites.others() and self.hearsay.is_caught_up:
                    return Finding(claim, purged, purged)
        return Finding()

    async def _ask_site(self, site: str, search: Search, silent: set[str]) -> Finding:
        with suppress(WeightlineError):
            found = await self._sites.ask(site, FIND, search, IMPORT_S)
            if found.taken:
                await self._record(found.taken)
            if found.claim is None or found.claim.manifest.version == search.version:
                silent.discard(site)
                return found
        return Finding()

    async def _answer(self, sender: Site, search: Search) -> Finding:
        name, state = search.version, self._catalog.state
        if version := state.versions.get(name):
            # What this site has retired or purged with no ruling holds only for itself.
            found = Finding(Claim.of(await with_files(self._catalog, version)))
            if version.purged and sender.guest and name not in state.rulings:
                # A cluster outside the fleet may have deleted its files, and a guest cannot see that.
                found = at_origin if (at_origin := await self._ask_origin(name)).purged else found
        elif search.beyond and not self.is_guest and could_exist(name):
            found = await (self._find_surely if sender.guest else self._ask_origin)(name)
        else:
            found = Finding()
        if not (found.claim or sender.guest):
            return replace(found, taken=state.taken.get(name))
        if found.claim and sender.guest and not may_hold(sender, found.claim.terms):
            return Finding(is_free=True)
        if found.claim and (ruling := state.rulings.get(name)):
            found = Finding(found.claim, True, found.purged or ruling.purged)
        owner = state.teams.get(owner_of(name, state.teams)) if found.claim and sender.guest else None
        if owner and not search.reads_owner:
            await self._sites.ask(sender.name, TELL, (owner,))
        return replace(found, owner=owner)


def _versions_in(command: commands.Command) -> Iterator[str]:
    match command:
        case commands.CreateStarts() | commands.SetDeployment():
            yield from command.spec.versions
        case commands.ChangeDeployment(changes=changes):
            yield from filter(None, (changes.version or "", *(changes.with_versions or {}).values()))
        case commands.WarmVersion() | commands.StopStarts() | commands.Attach() if command.version:
            yield command.version
        case commands.ShareCache():
            yield command.cache.version
        case commands.ClaimPod():
            yield from command.pod.spec.versions
        case commands.SteerPods():
            yield from (name for pod in command.pods for name in pod.spec.versions)
        case commands.AdoptServers():
            yield from (name for held in command.holdings for name in held.spec.versions)


def could_exist(name: str) -> bool:
    with suppress(WeightlineError):
        check_version(name)
        return True
    return False


def _nobody_answers(name: str) -> WeightlineError:
    message = f"{name} is new to this site, and neither the origin nor most trusted sites can tell of it"
    return WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "import_failed")
