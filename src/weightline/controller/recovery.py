"""What makes a restore whole: keeping the facts that must outlast it, and saving lost versions again."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
from datetime import UTC, datetime
from functools import partial, reduce
from itertools import filterfalse, islice
from time import monotonic

from msgspec.structs import replace

from weightline.catalog import operations
from weightline.catalog.catalog import Catalog
from weightline.common.config import ControllerConfig
from weightline.common.waiting import time_left, within
from weightline.controller.beacon import Beacon
from weightline.controller.chores import Chore
from weightline.controller.lasting_lists import LastingLists
from weightline.controller.sessions.revocations import proved_by
from weightline.controller.submitter import Submitter
from weightline.etcd import lasting
from weightline.etcd.gossip import Membership
from weightline.etcd.lasting import Cordon, Detached, Finding, Kept, Lasting, Serial, Setting, Written
from weightline.etcd.restored_deployments import late_recalls
from weightline.origin import neighbours
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.every_store import StoreTasks, ask_each
from weightline.origin.layout import Claim
from weightline.origin.listing import leave_witness
from weightline.origin.marks import Follower
from weightline.origin.store import Origin, Saved
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.policy.retention import latest_save
from weightline.policy.scheduler.machines import is_only_enrolled, was_forgotten
from weightline.policy.sites import membership
from weightline.policy.sites.places import is_guest
from weightline.policy.sites.quorum import seat_of
from weightline.policy.state import CatalogState, Transition
from weightline.records import commands
from weightline.records.attachments import Attachment
from weightline.records.catalog import AWAITING_FACTS
from weightline.records.consents import Consent
from weightline.records.deployments import DeletedDeployments, Deployment
from weightline.records.joining import DAY_S
from weightline.records.levels import AGEING_LEVEL, MIRRORS_LEVEL, SOLE_GUESTS_LEVEL
from weightline.records.machines import REVOCATION_KEPT_S, Duty, Enrolment, Machine
from weightline.records.mirrors import Mirror, news_among
from weightline.records.reasons import Code, WeightlineError
from weightline.records.rulings import MOST_RULINGS, Ruling
from weightline.records.sites import NO_ORIGIN, Site
from weightline.records.versions import Version
from weightline.sites import Sites
from weightline.sites.peers import shares_names
from weightline.sites.reminders import Reminders
from weightline.sites.rulings import ruled_by_others

RETRY_S = 0.5
_ORIGIN_RETRY_S = 5.0
_REFUSED_RETRY_S = 10.0
_MERGED_AT_ONCE = 100
_SAVE_EVERY_S = 0.2
_CHECK_EVERY_S = 5.0
_GUEST_RESENDS_S = 30.0
_DRILL_LOOKS_S = 10.0
_SECURE_S = 4.0
_TRY_S = 2.0
_MIRRORS_S = 1.0
_OPTIONAL_S = 5.0
_SECURE_TRIES = 3
_MOST_PROOFS = 1_000
_DRILL_NOTICE = (
    "this cluster is a drill: it only reads the origin, commands none of the machines in its backup, "
    "and can never go into service"
)
log = logging.getLogger(__name__)


class Recovery:
    """Saves again what a restore or an accepted loss has dropped.

    The catalog's header says `recovering` until some leader has finished.
    """

    def __init__(
        self, config: ControllerConfig, catalog: Catalog, stores: Stores, submitter: Submitter, sites: Sites
    ) -> None:
        self._config = config
        self._catalog = catalog
        self._stores = stores
        self._submitter = submitter
        self._sites = sites
        self._lists = LastingLists(stores, sites)
        self._reminders = Reminders(sites, stores)
        self._lasting = Lasting()
        self._on_disk: Written | None = None
        self._unsaved: list[Lasting] = []
        self._saving = Chore(_SAVE_EVERY_S)
        self._uploading = Chore(_SAVE_EVERY_S, _ORIGIN_RETRY_S)
        self._mirroring = Chore(_SAVE_EVERY_S)
        self._serials: tuple[int, dict[str, str]] | None = None
        self._compared = 0, 0
        """The generation and the load of the catalog with which the facts were last compared."""
        self._problem = self._upload_problem = ""
        self._relapses = 0
        """How often the catalog has taken in a record that is older than the facts."""
        self._read_proofs: set[bytes] = set()
        self._recalled = asyncio.Event()
        self._only_listed: dict[int, list[Ruling]] = {}
        """By the present generation, once its lists at the origin are read: what the catalog then lacked."""
        self.hear_missed_rulings: Callable[[], Awaitable[None]]
        self.beacon = Beacon(catalog, stores, self._id_at_origin, lambda: self._lasting.mirrors.values())
        catalog.replica.before_opening_alone = self._look_for_other_controllers
        catalog.replica.before_growing = self._foretell_growth
        stores.follower = self._follower
        stores.check_writable = lambda: self.refuse_in_drill("write to the origin")

    async def run(self) -> None:
        self._lasting = await asyncio.to_thread(lasting.recall, self._config)
        self._stores.follow_promotion(self._lasting.mirrors.values())
        self._recalled.set()
        self._tell_others()
        # The origin may have missed the last change before a restart.
        self._uploading.request()
        await asyncio.gather(
            self._saving.repeat(self._write_to_disk),
            self._uploading.repeat(self._write_to_origin),
            self._mirroring.repeat(self._write_to_mirrors),
            self._recover_while_leading(),
            self._repeat_own_facts(),
            self._recall_from_outside(),
            self._follow_revocations_in_drill(),
            self._reminders.run(),
            self._mend_list_at_origin(),
        )

    async def lists_at_origin(
        self, clusters: Collection[str] | None = None, but: Collection[str] = (), origin: Origin | None = None
    ) -> dict[str, Lasting]:
        return await self._lists.at((origin or self._stores.origin).bucket).read(clusters, but)

    async def lists_in(
        self, stores: Sequence[Origin], clusters: Collection[str] | None = None, optional: bool = False
    ) -> dict[str, Lasting]:
        """Merged, since any store may have been put back. Unless they are `optional`, all must answer."""
        limit_s = _OPTIONAL_S if optional else None
        found, failures = await ask_each(stores, lambda s: self._lists.at(s.bucket).read(clusters), limit_s)
        if failures and not optional:
            raise next(iter(failures.values()))
        return merged_lists(*found.values())

    async def facts_in(self, store: Origin) -> Lasting:
        """This cluster's, as that store has them."""
        return (await self.lists_in([store], [cluster := self._catalog.cluster])).get(cluster, Lasting())

    def has_listed_rulings(self) -> bool:
        """Whether the catalog has all that are in its lists at the origin. One on old disks may not."""
        catalog = self._catalog
        lacked = None if catalog.recovering else self._only_listed.get(catalog.generation)
        return lacked is not None and not _new_rulings(lacked, catalog.state)

    @property
    def is_drill(self) -> bool:
        return any(map(lasting.is_drill, (self._catalog.cluster, self._lasting.cluster, *self._heard_ids())))

    def refuse_in_drill(self, action: str) -> None:
        if self.is_drill:
            raise WeightlineError(Code.CONFLICT, f"this cluster is a drill, so it cannot {action}", "drill")

    def refuse_lapsed(self, name: str, credential: str) -> None:
        """The catalog no longer knows that it was revoked."""
        if credential in self._lasting.lapsed:
            raise was_forgotten(name)

    def check_enrolment(self, name: str, credential: str) -> None:
        self.refuse_lapsed(name, credential)
        if (known := self._catalog.state.enrolments.get(name)) and known.credential != credential:
            self.refuse_in_drill(f"enrol {name}; give a trial machine a name that is new")

    def catalog_changed(self, transitions: list[Transition]) -> None:
        catalog = self._catalog
        # A call notes its own consent once it must stand, so a quick retirement waits for no record of it.
        own = seat_of(me) if (me := self._sites.me) else None
        records = (r for _, r in transitions if not (type(r) is Consent and r.asker == own and not r.ended))
        facts = lasting.facts_in(catalog.cluster, records)
        seen = catalog.generation, catalog.revision
        # What vanishes as a new generation is loaded was lost, and not detached.
        if self._serials and self._serials[0] == catalog.generation:
            detached = dict(_detaches_in(catalog.state, transitions, seen))
            cordons = dict(_cordons_in(transitions, self._lasting.cordons, seen))
            facts = replace(facts, detached=detached, cordons=cordons)
            if catalog.format >= AGEING_LEVEL:
                facts = replace(facts, lapsed=frozenset(_lapses_in(transitions, self._sites.home.now)))
        self._relapses += any(_contradicts(new, self._lasting) for _, new in transitions)
        if (header := (catalog.generation, catalog.serials)) != self._serials:
            self._serials, serials = header, {name: Serial(seen, each) for name, each in header[1].items()}
            facts = facts.merged(Lasting(serials=serials, predecessors=catalog.predecessors))
            if not (catalog.state.versions or catalog.recovering):
                facts = replace(facts, has_noted_all=True)
        if replaced := frozenset(catalog.replica.barred) - self._lasting.replaced:
            facts = replace(facts, replaced=replaced)
        if findings := dict(_findings_in(transitions, seen, catalog.recovering)):
            facts = facts.merged(Lasting(findings=findings))
        if self._compared != (load := (catalog.generation, catalog.loads)) and self._is_catalog_whole():
            self._compared = load
            facts = facts.merged(_undone_in(catalog.state, self.facts, seen))
        if settings := dict(_settings_in(transitions, seen)):
            facts = facts.merged(Lasting(settings=settings))
        if any(type(new) is Site for _, new in transitions):
            facts = facts.merged(
                Lasting(sites=dict(catalog.state.sites), rulings=dict(catalog.state.rulings))
            )
        if facts != Lasting(self._lasting.cluster):
            self.remember(facts)

    def _is_catalog_whole(self) -> bool:
        """Whether a fact that it lacks was undone, and not lost."""
        catalog = self._catalog
        is_lacking = catalog.recovering or catalog.state.deleted_deployments.awaits_facts
        return catalog.loaded and self._recalled.is_set() and not is_lacking

    def notices(self) -> list[str]:
        return [_DRILL_NOTICE] * self.is_drill + self._progress()

    def _progress(self) -> list[str]:
        if not self._catalog.recovering:
            damaged = sorted(self._stores.origin.damaged_claims)
            notice = (
                f"{len(damaged)} versions could not be saved again, because their records at the origin are "
                f"damaged ({', '.join(damaged[:3])}); put those objects back and run "
                "`weightline catalog recover-versions`, or publish the models under new tags"
            )
            return [notice] * bool(damaged)
        cause = f" ({self._problem})" if self._problem else ""
        notices = [f"the versions that only the origin remembers are still to be saved again{cause}"]
        return notices + [AWAITING_FACTS.message] * self._catalog.state.deleted_deployments.awaits_facts

    @property
    def facts(self) -> Lasting:
        """What this controller knows without the origin."""
        known = (
            self._lasting.merged(reduce(Lasting.merged, self._unsaved)) if self._unsaved else self._lasting
        )
        return known if known.cluster else known.merged(Lasting(self.cluster))

    def saver_ids(self) -> set[str]:
        return savers_of(self.facts) | self._catalog.predecessors | {self._catalog.cluster}

    def seal(self, facts: Lasting) -> str | None:
        """Only a site restores from its own notes alone, since it imports at first use what they lack."""
        me, savers = self._sites.me, savers_of(facts) | self.saver_ids()
        return (
            neighbours.seal_of(self._catalog.cluster, savers, me)
            if me and shares_names(self._sites)
            else None
        )

    def remember(self, facts: Lasting) -> None:
        self._unsaved.append(facts)
        self._saving.request()

    def hear_revocations(self, proofs: tuple[bytes, ...]) -> None:
        """Machines remember what old folders lack, and what the origin may be too far away to tell."""
        unread = [each for each in proofs[-_MOST_PROOFS:] if each not in self._read_proofs]
        if revoked := proved_by(unread, self._sites.home.trust.read_own):
            self._read_proofs = {*unread, *islice(self._read_proofs, _MOST_PROOFS)}
            self.remember(Lasting(revoked=revoked))

    async def secure(self) -> None:
        """Call it between a commit and its acknowledgement, so that a restore repeats what was acknowledged.

        It raises unless the facts are at the origin, where the loss of every controller's disk spares them.
        """
        with suppress(TimeoutError):
            async with asyncio.timeout(time_left(_SECURE_S)):
                await self._saving.turn()
                for earlier in range(_SECURE_TRIES):
                    await asyncio.sleep(earlier * RETRY_S)
                    if (await asyncio.gather(self._uploading.turn(), self._await_mirrors()))[0]:
                        return
        message = (
            "this is in force, but a restore could undo it until the origin has a record of it "
            f"({self._upload_problem or 'it has not answered yet'}); retry to learn when it has"
        )
        raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "not_yet_lasting")

    async def _await_mirrors(self) -> None:
        """Only briefly, or a mirror that is away or full would stop every revocation and purge."""
        if self._stores.mirrors:
            with suppress(TimeoutError):
                await within(self._mirroring.turn(), _MIRRORS_S)

    async def _write_to_mirrors(self) -> bool:
        present = (each.bucket for each in self._stores.mirrors if not each.is_away)
        copies = (within(self.copy_facts_to(each), _SECURE_S) for each in present)
        await asyncio.gather(*copies, return_exceptions=True)  # The leader tries again by itself.
        return True

    async def copy_facts_to(self, mirror: Bucket) -> None:
        """Not while some may be lacking, since the time of a mirror's list says how much it knows."""
        if self._lasting.cluster and not self._catalog.state.deleted_deployments.awaits_facts:
            await self._lists.copy_to(mirror, self._config.name, self._lasting)

    async def try_to_secure(self) -> None:
        """As `secure`, for what a restore should repeat but is not promised to. It never raises."""
        with suppress(TimeoutError):
            async with asyncio.timeout(_TRY_S):
                await self._saving.turn()
                await self._uploading.turn()

    @property
    def _is_guest(self) -> bool:
        """Also before it has joined, if it was made to be one."""
        return self._config.origin.url == NO_ORIGIN or is_guest(self._catalog.state.sites)

    @property
    def may_have_forgotten_its_fleet(self) -> bool:
        """A guest that has yet to join looks like one on folders from before its join."""
        return self._config.origin.url == NO_ORIGIN and len(self._catalog.state.sites) <= 1

    @property
    def cluster(self) -> str:
        """The id that this controller last saw, even if the catalog is closed, or else the others' id."""
        return self._lasting.cluster or max(self._heard_ids(), key=lasting.is_drill, default="")

    def _id_at_origin(self) -> str:
        return "" if self._is_guest or is_guest(self._lasting.sites) or self.is_drill else self.cluster

    async def _look_for_other_controllers(self) -> None:
        await self._recalled.wait()
        label, is_a_guest = self._catalog.replica.disk.label, self._is_guest or is_guest(self._lasting.sites)
        # Release 0.8.0 let a guest grow, and only an operator can say that this one did not.
        is_vouched_for = self._config.never_grew or self._config.local or self.is_drill
        if self._id_at_origin():
            await self.beacon.look()
        elif is_vouched_for or not (is_a_guest and label and label.format < SOLE_GUESTS_LEVEL):
            self._catalog.replica.rejoin.awaits_origin = False

    def _follower(self) -> Follower:
        """A predecessor that comes back to life is a separate cluster, once its heir has recovered."""
        catalog, facts = self._catalog, self.facts
        lost = (catalog.predecessors | facts.predecessors) if catalog.recovering or self.is_drill else ()
        return Follower({catalog.cluster, facts.cluster, *lost}, dict(catalog.state.sites or facts.sites))

    async def _foretell_growth(self, grown: Membership) -> None:
        if self._is_guest and len(grown.members) > 1:
            message = (
                "a guest of one controller cannot gain another, since it has no origin to tell that "
                "controller's old folders of it; make the guest anew with three or five"
            )
            raise WeightlineError(Code.CONFLICT, message)
        await self.beacon.foretell(grown)

    def _heard_ids(self) -> list[str]:
        heard = self._catalog.replica.rejoin.audible(monotonic()).values()
        return [news.cluster for news in heard if news.cluster]

    async def recover(self, of_all: bool = False) -> list[str]:
        """Tries once to save again what was lost, and returns the versions that are only other clusters'.

        `of_all` saves those too. It is safe to repeat, and to overlap with another controller.
        """
        catalog = self._catalog
        try:
            await catalog.barrier()
            generation, mirrors, follower = catalog.generation, self._mirrors_to_ask(), self._follower()
            silent = await self._stores.find_promotion(mirrors)
            stores = self._stores.with_those_of(mirrors, but=silent)
            self._stores.origin.damaged_claims.clear()
            facts, beyond, inherited = self.facts, list[Saved](), set[str]()
            if self._is_guest:
                with suppress(WeightlineError):
                    facts = await self._take_guests_facts()
            else:
                await leave_witness(self._stores.origin.bucket)
                inherited, facts = await self._inherited(), await self._whole_facts(stores)
                await self._repeat(self._lost(Lasting(sites=facts.sites)))
                seal = self.seal(facts) if catalog.recovering and not of_all else None
                among = await neighbours.saved_under(seal, stores) if seal else None
                for store in stores:
                    known = {*catalog.state.versions, *(each.claim.manifest.version for each in beyond)}
                    beyond += await store.saved_beyond(known, among=among)
            if shares_names(self._sites):
                # Whoever names one of the others finishes its vote.
                beyond = [each for each in beyond if each.is_settled]
            is_own = self._judge_of_claims(facts, inherited)
            await self._save(own := [*filter(is_own, beyond)], await self._with_rulings(facts, own, stores))
            foreign = [*filterfalse(is_own, beyond)]
            if of_all:
                await self._adopt(foreign, stores)
            await self._repeat(self._lost(facts))
            self.remember(facts)
            has_learnt = _ids(self._mirrors_to_ask()) - _ids(mirrors) or self._follower() != follower
            if self._stores.origin is not stores[0] or (has_learnt and catalog.recovering):
                return await self.recover(of_all)
            awaited = [] if self.is_drill else silent
            doubt = await self._doubt_of_facts(stores) if mirrors and not (awaited or self.is_drill) else ""
            if not (self._is_guest or awaited or doubt):
                await self.hear_missed_rulings()
                await self._end_wait_for_facts(generation, facts)
            await self._repeat(_commands_to_keep(facts, catalog.state))
            if catalog.recovering:
                await self._repeat(_commands_to_flag(facts, catalog.state))
            if awaited:
                message = (
                    f"mirror {', '.join(awaited)} does not answer, and may have been promoted since the "
                    "backup; bring it back, or run `weightline mirror remove` if it never was"
                )
                raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message)
            if doubt:
                remedy = "run `weightline catalog recover-versions --force` to go on all the same"
                raise WeightlineError(Code.CONFLICT, f"{doubt}; {remedy}", "facts_lost")
            await operations.end_recovery(catalog, generation)
        except WeightlineError as error:
            self._problem = str(error)
            raise
        self._problem = ""
        return [each.claim.manifest.version for each in foreign if not (of_all or each.purged)]

    @property
    def epoch(self) -> str:
        return str(self._stores.epoch)

    async def _awaited_clusters(self) -> set[str]:
        """Those whose lists a restored catalog must read."""
        return set(self._catalog.predecessors) - await self._inherited() - {""} or {self._catalog.cluster}

    async def _doubt_of_facts(self, stores: list[Origin]) -> str:
        """An emptied or promoted origin has only what a mirror had, until an open catalog has told it all."""
        if self._catalog.state.deleted_deployments.awaits_facts:
            listed = (await neighbours.read(self._stores.origin.bucket))[neighbours.LISTED]
            unlisted = {
                each for each in await self._awaited_clusters() if self.epoch not in listed.get(each, ())
            }
            # A cluster of an earlier release has left no such word, but it had no mirror either.
            if await self._copied_at(unlisted, stores):
                return await self.what_may_return(stores)
        return ""

    async def _copied_at(self, clusters: set[str], stores: list[Origin]) -> float:
        return max(await in_parallel(lambda store: self._lists.at(store.bucket).copied_at(clusters), stores))

    async def what_may_return(self, stores: list[Origin]) -> str:
        """Nothing that is left can tell whether the mirrors were away while the lost catalog went on."""
        at = await self._copied_at(await self._awaited_clusters(), stores)
        since = f"after {datetime.fromtimestamp(at, UTC):%Y-%m-%dT%H:%M:%SZ}" if at else "since the backup"
        return (
            f"the origin's records are lost and the catalog was lost too, so what was retired, purged or "
            f"revoked {since} may come back, and would have to be repeated"
        )

    async def vouch_for_list(self) -> None:
        """Tells a later restore that the origin's list is not just what a mirror had."""
        if not self._catalog.recovering:
            key = neighbours.key_of(self._catalog.cluster, neighbours.LISTED, self.epoch)
            await self.secure()
            await self._stores.origin.bucket.put(key, b"")

    async def accept_lost_facts(self) -> None:
        """Records the operator's word that the lists which are left are all that there will be."""
        if self._catalog.state.deleted_deployments.awaits_facts and not self._is_guest:
            for each in await self._awaited_clusters():
                await self._stores.origin.bucket.put(
                    neighbours.key_of(each, neighbours.LISTED, self.epoch), b""
                )

    def _mirrors_to_ask(self) -> list[Mirror]:
        """Any may have become the origin since the backup, or have what the origin has lost."""
        known = self.facts.merged(Lasting(mirrors=dict(self._catalog.state.mirrors))).mirrors
        return list(known.values()) if self._catalog.recovering and not self._is_guest else []

    async def _with_rulings(self, facts: Lasting, versions: list[Saved], stores: list[Origin]) -> Lasting:
        """An import leaves its note at the origin first, and may have ended before it heard of a ruling."""
        if not (shares_names(self._sites) and any(each.claim.cluster != facts.cluster for each in versions)):
            return facts
        ruled = ruled_by_others(self._sites, (await self.lists_in(stores)).values())
        return replace(facts, retired=facts.retired | {name for name, each in ruled if each.binding})

    def _judge_of_claims(self, facts: Lasting, inherited: set[str]) -> Callable[[Saved], bool]:
        """Says which versions to save again. A drill cannot ask other sites, so it saves theirs too."""
        savers = savers_of(facts)
        sites = self._catalog.state.sites.items() if self.is_drill else ()
        fellows = {name for name, site in sites if not site.own}

        def is_own(saved: Saved) -> bool:
            was_had = saved.claim.manifest.version in facts.retired
            is_the_fleets = saved.is_settled and saved.claim.site in fellows
            return is_the_fleets or not saved.clusters.isdisjoint(savers if was_had else savers - inherited)

        return is_own

    async def _end_wait_for_facts(self, generation: int, facts: Lasting) -> None:
        state = self._catalog.state
        if state.deleted_deployments.awaits_facts and self._catalog.generation == generation:
            await self._repeat(_commands_to_cordon(facts.merged(self.facts), state))
            await self._submitter.submit(commands.RecallDeployments({}, {}, is_last=True))

    async def _take_guests_facts(self) -> Lasting:
        """One that knows of no fleet may have forgotten it, so it waits until it is reminded, or joins."""
        generation, knows_its_fleet = self._catalog.generation, len(self._catalog.state.sites) > 1
        self.remember(await self._lists.read_as_guest(self._catalog.cluster))
        await self._repeat(self._lost(facts := self.facts))
        if knows_its_fleet:
            await self._end_wait_for_facts(generation, facts)
        return facts

    async def note_guest_at_own_origin(self) -> None:
        """Otherwise a restore from before its join would take the old list there for the whole truth."""
        sites = dict(self._catalog.state.sites)
        if is_guest(sites) and self._config.origin.url != NO_ORIGIN and not self.is_drill:
            await self._lists.write(self._config.name, Lasting(self._catalog.cluster, sites=sites))

    async def _inherited(self) -> set[str]:
        lost = self._catalog.predecessors | self.facts.predecessors
        return (
            await neighbours.inherited_by(self._stores.origin.bucket, {self._catalog.cluster, *lost})
            if lost
            else set()
        )

    async def _whole_facts(self, stores: list[Origin]) -> Lasting:
        """This cluster's, and those of the predecessors that it has yet to inherit.

        A predecessor may have come back to life, so it has no say in the versions that the catalog has.
        The exception is a takeover that still awaits its facts, since a store may have been silent.
        """
        cluster = self._catalog.cluster
        facts = self.facts.merged(Lasting(cluster, predecessors=self._catalog.predecessors))
        facts = reduce(Lasting.merged, await in_parallel(self.facts_in, stores), facts)
        is_awaited = self._catalog.state.deleted_deployments.awaits_facts
        if unread := facts.predecessors - await self._inherited():
            for each in (await self.lists_in(stores, unread)).values():
                saved = self._catalog.state.versions
                theirs = replace(each.without_keys(), purged=each.purged.difference(saved))
                if not is_awaited:
                    retired = each.retired.difference(saved)
                    theirs = replace(theirs, revoked=frozenset(), lapsed=frozenset(), retired=retired)
                places = {name: at for name, at in each.places.items() if name not in saved}
                facts = facts.merged(replace(theirs, settings={}, detached={}, cordons={}, places=places))
        return facts

    async def _save(self, versions: list[Saved], facts: Lasting) -> None:
        savers, latest = savers_of(facts), dict[str, float]()
        for claim in (each.claim for each in versions):
            model = (name := claim.manifest.version).rpartition(":")[0]
            known = latest.get(model) or max(self._sites.home.now(), latest_save(self._catalog.state, model))
            latest[model] = max(known, claim.at, facts.places.get(name, 0.0))
        for each in sorted(versions, key=lambda each: each.purged):
            claim, name = each.claim, each.claim.manifest.version
            purged = each.purged or name in facts.purged
            retired = name in facts.retired or (name in facts.rulings and facts.rulings[name].binding)
            save = replace(claim.to_save(0, retired, purged), republished_at=facts.places.get(name, 0.0))
            if claim.cluster not in savers:
                save = replace(save, taken_in_at=latest[name.rpartition(":")[0]])
            await self._submitter.submit(save)

    async def _adopt(self, foreign: list[Saved], stores: list[Origin]) -> None:
        """Saves other clusters' versions, as retired if any cluster has retired them."""
        retired = frozenset[str]().union(*(each.retired for each in (await self.lists_in(stores)).values()))
        names = [each.claim.manifest.version for each in foreign]
        whole = await in_parallel(
            lambda name: self._stores.origin.note_saved(name, self._catalog.cluster), names
        )
        purged = frozenset(name for name, is_whole in zip(names, whole, strict=True) if not is_whole)
        await self._save(foreign, Lasting(retired=retired, purged=purged))

    def _tell_others(self) -> None:
        self._catalog.replica.rejoin.update(cluster=self._lasting.cluster)

    async def _repeat_own_facts(self) -> None:
        """Restores the facts that this controller has on its disk.

        If it was away while a loss was accepted, it may know what the new generation's founder never saw.
        """
        catalog, done, repeated = self._catalog, tuple[object, ...](), Lasting()
        while True:
            await asyncio.sleep(RETRY_S)
            due = facts = self._lasting
            occasion = catalog.generation, catalog.recovering, self._relapses, facts.cluster, facts.sites
            if catalog.loaded and (occasion, facts) != (done, repeated):
                with suppress(WeightlineError):
                    await catalog.barrier()
                    if occasion == done:
                        # Of the lists that grow with age, the catalog already shows all but the news.
                        news = facts.beyond(repeated)
                        retired = news.retired | news.purged
                        due = replace(facts, retired=retired, revoked=news.revoked, rulings=news.rulings)
                    if facts.cluster != catalog.cluster or await self._repeat(self._lost(due)):
                        done, repeated = occasion, facts
                    else:
                        await asyncio.sleep(_REFUSED_RETRY_S)

    async def _recall_from_outside(self) -> None:
        """A guest's restore does not wait for other sites, and any controller's folder may be new or old."""
        catalog, done = self._catalog, dict[Origin, object]()

        async def recall(store: Origin, occasion: object) -> None:
            await (self._take_guests_facts() if self._is_guest else self._take_removals(store))
            done[store] = occasion

        with closing(StoreTasks()) as tasks:
            while True:
                await asyncio.sleep(RETRY_S)
                occasion = catalog.generation, shares_names(self._sites), len(catalog.state.sites) > 1
                stores = self._stores.origin, *(each for each in self._stores.mirrors if not each.is_away)
                due = (each for each in stores if catalog.loaded and done.get(each) != occasion)
                await tasks.run({each: partial(recall, each, occasion) for each in due}, wait_s=0)

    async def _take_removals(self, store: Origin) -> None:
        """Only these, so that nobody who can write to a store gains anything at a mere restart."""
        generation, is_origin = self._catalog.generation, store is self._stores.origin
        it = await self.facts_in(store)
        if is_origin:
            self._only_listed = {generation: _new_rulings(it.rulings.values(), self._catalog.state)}
        self.remember(
            Lasting(
                retired=it.retired,
                purged=it.purged,
                revoked=it.revoked,
                lapsed=it.lapsed,
                revoked_tokens=it.revoked_tokens,
                consents=it.consents,
            )
        )

    async def _follow_revocations_in_drill(self) -> None:
        """A drill reads production's weights, so a token that is revoked there must end here too."""
        while True:
            await asyncio.sleep(_DRILL_LOOKS_S)
            stores = self._stores.every if self.is_drill else ()
            for each in (await self.lists_in(stores, self._catalog.predecessors, optional=True)).values():
                self.remember(Lasting(revoked_tokens=each.revoked_tokens))

    async def _mend_list_at_origin(self) -> None:
        while True:
            await asyncio.sleep(_GUEST_RESENDS_S if self._is_guest else _CHECK_EVERY_S)
            with suppress(WeightlineError, Gone):
                if self._sites.home.leads and (self._is_guest or not await self._lists.is_as_written()):
                    self._uploading.request()
                    await self.note_guest_at_own_origin()

    def _lost(self, facts: Lasting) -> Iterator[commands.Command]:
        catalog = self._catalog
        yield from late_recalls(catalog.state, facts, catalog.generation)
        if catalog.format >= MIRRORS_LEVEL and (
            news := news_among(facts.mirrors.values(), catalog.state.mirrors)
        ):
            yield commands.RecordStores(news)
        yield from _commands_for(facts, catalog.state, catalog.generation)

    async def _repeat(self, lost: Iterator[commands.Command]) -> bool:
        """Commits one after another. False if one must wait, as a purge does for live starts."""
        whole = True
        for command in lost:
            try:
                await self._submitter.submit(command)
            except WeightlineError as error:
                if error.reason.code is Code.CATALOG_UNAVAILABLE:
                    raise
                log.warning("cannot yet repeat %s, which the catalog has lost: %s", command, error)
                whole = False
        return whole

    async def _recover_while_leading(self) -> None:
        catalog = self._catalog
        while True:
            await asyncio.sleep(RETRY_S)
            if catalog.recovering and catalog.fence and catalog.fence.leader == self._config.name:
                try:
                    await self.recover()
                except WeightlineError as error:
                    log.warning("cannot save the origin's versions again yet: %s", error)
                    if error.reason.code is not Code.CATALOG_UNAVAILABLE:
                        await asyncio.sleep(_ORIGIN_RETRY_S)

    async def _write_to_disk(self) -> bool:
        before = self._lasting
        while self._unsaved:
            # Among themselves first, since the whole list is long and a fleet may enrol at once.
            some, self._unsaved = self._unsaved[:_MERGED_AT_ONCE], self._unsaved[_MERGED_AT_ONCE:]
            self._lasting = self._lasting.merged(reduce(Lasting.merged, some))
        if self._lasting == before:
            self._lasting = before
        else:
            self._tell_others()
            self._uploading.request()
            # Release 0.8.0 reads no supplement from its disk, and may yet come back.
            written = self._on_disk if self._catalog.format >= AGEING_LEVEL else None
            self._on_disk = await asyncio.to_thread(lasting.remember, self._config, self._lasting, written)
        return True

    async def _write_to_origin(self) -> bool:
        facts, self._upload_problem = self._lasting, ""
        if not facts.cluster or self.is_drill:
            return True
        try:
            if self._is_guest:
                await self._catalog.barrier()
                await self._lists.write_as_guest(facts)
                await self._reminders.leave_receipt()
            else:
                await self._lists.write(self._config.name, facts)
        except WeightlineError as error:
            log.warning("cannot copy retirements and revocations to the origin yet: %s", error)
            self._upload_problem = str(error)
            return False
        return True


def _ids(mirrors: list[Mirror]) -> set[str]:
    return {each.id for each in mirrors}


def merged_lists(*lists: Mapping[str, Lasting]) -> dict[str, Lasting]:
    clusters = dict.fromkeys(cluster for each in lists for cluster in each)
    return {c: reduce(Lasting.merged, (each[c] for each in lists if c in each)) for c in clusters}


def savers_of(facts: Lasting) -> set[str]:
    """The ids under which the origin has this cluster's versions."""
    return {"", facts.cluster, *facts.predecessors, *facts.claimants}


def _findings_in(
    transitions: list[Transition], seen: tuple[int, int], recovering: bool
) -> Iterator[tuple[str, Finding]]:
    for old, new in transitions:
        before = old.damage if type(old) is Version else ()
        # Damage that vanishes in a restore has not been repaired.
        if type(new) is Version and new.damage != before and (new.damage or not recovering):
            yield new.name, Finding(seen, tuple(each.sha256 for each in new.damage))


def _settings_in(transitions: list[Transition], seen: tuple[int, int]) -> Iterator[tuple[str, Setting]]:
    """What a restore brings back or drops is no operator's word."""
    notes = (new.in_generation(seen[0]) for _, new in transitions if type(new) is DeletedDeployments)
    deleted = {name for each in notes for name in each.names}
    for old, new in transitions:
        if type(new) is Deployment and not new.restored:
            if (
                type(old) is not Deployment
                or old.restored
                or (old.spec, old.canary, old.id) != (new.spec, new.canary, new.id)
            ):
                set_at = (new.revision[0], new.revision[1]) if new.revision else seen
                yield new.name, Setting(set_at, lasting.release_digest(new), new.id)
        elif type(old) is Deployment and new is None and old.name in deleted:
            yield old.name, Setting(seen, "")


def _detaches_in(
    state: CatalogState, transitions: list[Transition], seen: tuple[int, int]
) -> Iterator[tuple[str, Detached]]:
    """Those that went with their target, or for an earlier fact, need none of their own."""
    voided = state.deleted_deployments.voided
    for old, new in transitions:
        if type(old) is Attachment and new is None:
            if old.name in voided and old.revision <= voided[old.name] and not old.adopted:
                continue
            deployment = None if old.target.is_start else state.deployments.get(old.target.name)
            if deployment.id <= old.revision if deployment else old.target.name in state.starts:
                yield old.name, Detached(seen, max(old.revision, seen[:1]))


def _contradicts(record: object, facts: Lasting) -> bool:
    if type(record) is Version:
        return record.name in (facts.purged if record.retired else facts.retired) and not record.purged
    if type(record) is Enrolment:
        return (record.name, record.credential) in facts.revoked or record.credential in facts.lapsed
    return False


def _lapses_in(transitions: list[Transition], now: Callable[[], float]) -> Iterator[str]:
    for old, new in transitions:
        if type(old) is Enrolment:
            for each in old.revoked_at.keys() - (new.revoked if type(new) is Enrolment else ()):
                if now() - old.revoked_at[each] > REVOCATION_KEPT_S - DAY_S:
                    yield each


def _cordons_in(
    transitions: list[Transition], known: Mapping[str, Cordon], seen: tuple[int, int]
) -> Iterator[tuple[str, Cordon]]:
    """A drain with a deadline is its agent's to announce again. A name may pass to another machine."""
    for old, new in transitions:
        if type(new) is Machine:
            was_set = (
                _is_cordoned(old) if type(old) is Machine else new.name in known and known[new.name].is_set
            )
            if _is_cordoned(new) != was_set:
                yield new.name, Cordon(seen, _is_cordoned(new))


def _undone_in(state: CatalogState, facts: Lasting, seen: tuple[int, int]) -> Lasting:
    """The uncordons and the repairs that no transition has shown, as when this controller was down."""
    machines = filter(None, map(state.machines.get, facts.cordoned))
    versions = filter(
        None, (state.versions.get(name) for name, each in facts.findings.items() if each.hashes)
    )
    return Lasting(
        cordons={each.name: Cordon(seen, False) for each in machines if not _is_cordoned(each)},
        findings={each.name: Finding(seen, ()) for each in versions if not each.damage},
    )


def _is_cordoned(machine: Machine) -> bool:
    return (machine.resumes or machine.duty) is not Duty.ACTIVE


def _commands_to_cordon(facts: Lasting, state: CatalogState) -> Iterator[commands.Command]:
    for name in sorted(facts.cordoned):
        machine = state.machines.get(name)
        if is_only_enrolled(state, name) or (machine and not _is_cordoned(machine)):
            yield commands.SetDuty((name,), Duty.CORDONED, was_lost=True)


def _commands_to_flag(facts: Lasting, state: CatalogState) -> Iterator[commands.Command]:
    for name, finding in sorted(facts.findings.items()):
        version = state.versions.get(name)
        if version and not version.origin_broken and (damage := finding.damage_of(version)):
            yield commands.RecordDamage(name, (), damage)


def _new_rulings(rulings: Iterable[Ruling], state: CatalogState) -> list[Ruling]:
    return [each for each in rulings if each.merged(own := state.rulings.get(each.name)) != own]


def _commands_for(facts: Lasting, state: CatalogState, generation: int) -> Iterator[commands.Command]:
    """Yields the commands that make the catalog show these facts.

    Commit each before taking the next, which depends on `state`.
    """
    in_force = facts.rulings_among(state.sites)
    rulings = _new_rulings(in_force.values(), state)
    for first in range(0, len(rulings), MOST_RULINGS):
        yield commands.HearRulings(tuple(rulings[first : first + MOST_RULINGS]))
    standing = tuple(filter(state.news_in, facts.standing))
    for first in range(0, len(standing), MOST_RULINGS):
        yield commands.HearRulings((), facts=standing[first : first + MOST_RULINGS])
    if membership.changes_for(state.sites, facts.sites):
        void = state.rulings.keys() - in_force if membership.has_moved(state.sites, facts.sites) else ()
        yield commands.MergeSites(tuple(facts.sites.values()), void=tuple(sorted(void)))
    consents = tuple(filter(state.new_consent, facts.consents.values()))
    for first in range(0, len(consents), MOST_RULINGS):
        yield commands.HearRulings((), consents=consents[first : first + MOST_RULINGS])
    for name in sorted(facts.retired & state.versions.keys()):
        if not state.versions[name].retired:
            yield commands.RetireVersion(name, force=True)
        if name in facts.purged and not state.versions[name].purged:
            yield commands.PurgeVersion(name)
    for name, place in sorted(facts.places.items()):
        if (version := state.versions.get(name)) and not (version.republished_at or version.retired):
            yield replace(Claim.of(version).to_save(0), republished_at=place)
    for name, credential in sorted(facts.revoked_among(state.unforgotten.values())):
        known = state.enrolments.get(name)
        if known is None or (known.credential is None and credential not in known.revoked):
            yield commands.EnrolMachine(name, credential)
        if (known := state.enrolments.get(name)) and known.credential == credential:
            if name in state.machines:
                yield commands.DeclareDead((name,), only_credential=credential)
            yield commands.ForgetMachines((name,), only_credential=credential)
        elif known and known.credential and credential not in known.revoked:
            yield commands.EnrolMachine(name, known.credential, known.for_pods, revoking=credential)
    for credential, each in facts.enrolled.items():
        known = state.enrolments.get(each.name) or Enrolment(each.name, None)
        # The leader revokes the key instead, if the machine was forgotten while the catalog lacked it.
        is_due = known.credential is None or known.forgotten_in == generation
        if is_due and credential not in (known.credential, *known.revoked):
            yield commands.EnrolMachine(each.name, credential, each.for_pods, was_lost=True)
    for name, key in sorted(facts.released):
        known = state.enrolments.get(name) or Enrolment(name, None)
        if not known.released_key and key not in known.revoked:
            yield commands.EnrolMachine(name, key, was_lost=True, is_released=True)


def _commands_to_keep(facts: Lasting, state: CatalogState) -> Iterator[commands.Command]:
    """Only a clock says which request is the later, so none is repeated that would release a copy."""
    for name, kept in sorted(facts.kept.items()):
        version = state.versions.get(name)
        if version and not version.retired and version.keep < kept.copies:
            known = Kept.of(version)
            if known is None or known < kept:
                yield commands.WarmVersion(
                    name, kept.copies, keep=True, was_accepted=True, labels=dict(kept.labels)
                )
