"""The fleet's list of mirrors: changing it, hearing of it from other sites, and watching each mirror.

Sites pass the list on in their summaries. One of release 0.8.0 ignores it, and goes on with the origin.
"""

import asyncio
import logging
import ssl
from contextlib import suppress
from urllib.parse import urlsplit

from msgspec.structs import replace

from weightline.common.config import refuse_plain_http
from weightline.common.waiting import within
from weightline.controller.basics import Basics
from weightline.controller.origin_tokens import token_mark
from weightline.etcd.lasting import Lasting
from weightline.origin import layout
from weightline.origin.addresses import check_options, is_bucket
from weightline.origin.listing import leave_witness, whole_sizes
from weightline.origin.machine_tokens import REVOKED
from weightline.origin.mirroring import check_mirror
from weightline.origin.passes import SUSPENDED
from weightline.origin.stores import MirrorStore
from weightline.origin.tasks import in_parallel
from weightline.policy.sites.places import is_guest, may_hold
from weightline.policy.state import Transition
from weightline.records.commands import RecordStores
from weightline.records.levels import MIRRORS_LEVEL, require_format
from weightline.records.mirrors import (
    FIRST_NAME,
    MAX_MIRRORS,
    SECOND_FOLDER,
    FormerMirror,
    Mirror,
    MirrorBody,
    MirrorView,
    Stored,
    in_use,
    news_among,
)
from weightline.records.names import check_name, shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import ORIGIN, Site
from weightline.records.versions import Terms, Version
from weightline.sites.calls import Call
from weightline.sites.peers import nearest_trusted, shares_names
from weightline.sites.registrar import TEND_EVERY_S
from weightline.sites.summaries import Topic

MIRRORS = Topic[tuple[Mirror, ...] | None]("mirrors", tuple[Mirror, ...] | None)  # type: ignore[arg-type]
"""None from a site whose own upgrade is unfinished."""
VIEWS = Call("list_mirrors", bool, list[MirrorView])
POLL_S = 0.5
WATCH_EVERY_S = 5.0
ANSWER_S = 10.0
CHECK_S = 7.0
"""Less than a caller waits."""

REVOKED_LISTED_A_S = 10
log = logging.getLogger(__name__)


class Mirrors:
    def __init__(self, core: Basics) -> None:
        self._core = core
        self._catalog, self._sites, self._stores = core.catalog, core.sites, core.stores
        self._problems: dict[str, str] = {}
        """By a mirror's id: why it did not answer this controller."""
        self._revoked_due: dict[str, float] = {}
        self._registered: dict[str, object] = {}
        """By a mirror's id: when it last got the register of names."""
        self._troubled: dict[str, Stored] = {}
        """The records that may call for a notice, so that healthy stores cost a status nothing."""
        self._refusal = ""
        """Why the mirror of the configuration is not in use."""
        self._sites.publish(MIRRORS, lambda: tuple(self._known.values()) if self.are_understood else None)
        self._sites.serve(VIEWS, lambda *_: asyncio.sleep(0, [self.view(each) for each in self.in_use]))

    @property
    def are_understood(self) -> bool:
        return self._catalog.format >= MIRRORS_LEVEL

    @property
    def in_use(self) -> list[Mirror]:
        return [each.record for each in self._stores.mirrors]

    @property
    def for_agents(self) -> tuple[Mirror, ...]:
        """With the one that is the origin."""
        records = () if self._core.names.is_guest else filter(None, (*self.in_use, self._stores.promoted))
        return tuple(replace(each, seats={}, former=()) for each in records)

    @property
    def first(self) -> str:
        """The name of the mirror that this site tries before the origin, if any."""
        here = {me.name, me.region} if (me := self._sites.me) else set()
        return next(
            (each.name for each in in_use(self._known.values()) if here.intersection(each.first_in)), ""
        )

    @property
    def _known(self) -> dict[str, Mirror]:
        return self._catalog.state.mirrors

    def catalog_changed(self, transitions: list[Transition]) -> None:
        for old, new in transitions:
            if type(new) is Stored and (new.problem or (new.whole_in and ORIGIN not in new.whole_in)):
                self._troubled[new.name] = new
            elif type(old) is Stored:
                self._troubled.pop(old.name, None)
        if any(type(new or old) in (Mirror, Site) for old, new in transitions):
            self._stores.follow(
                () if is_guest(self._catalog.state.sites) else self._known.values(), self.first
            )

    def is_mirrored(self, version: Version) -> bool:
        stored = (
            None if version.purged or version.origin_broken else self._catalog.state.stored.get(version.name)
        )
        return (
            stored is not None
            and len({each.id for each in self._stores.every}.intersection(stored.whole_in)) > 1
        )

    def can_give(self, name: str) -> bool:
        """Whether a mirror that answers has all of the version."""
        whole_in = stored.whole_in if (stored := self._catalog.state.stored.get(name)) else ()
        return any(each.id in whole_in and not each.is_away for each in self._stores.mirrors)

    def site_in_charge(self, only_in: tuple[str, ...]) -> str | None:
        """The other site that looks after such a version in the stores. None if this one does, or may not."""
        sites, me = self._sites, self._sites.me
        if me is None or not shares_names(sites):
            return None
        able = (
            n
            for n in nearest_trusted(sites)
            if sites.is_reachable(n) and sites.summary(n, MIRRORS) is not None
        )
        terms, known = Terms(only_in=only_in), sites.home.known
        other = min((name for name in (me.name, *able) if may_hold(known[name], terms)), default=me.name)
        return None if other == me.name else other

    async def add(self, name: str, body: MirrorBody, key: str | None = None, if_new: bool = False) -> Mirror:
        """With the URL that the name has already, it changes the other settings."""
        core = self._core
        await core.barrier()
        core.names.refuse_in_guest("have a mirror")
        core.recovery.refuse_in_drill("add a mirror")
        require_format(self._catalog.format, MIRRORS_LEVEL, "mirrors")
        await self._hear_other_sites()
        if if_new and name in self._known:
            return self._known[name]
        mirror = self._record_for(name, body)
        is_new = all(each.id != mirror.id for each in self.in_use)
        if is_new and (recalled := await self._check(self._stores.open(mirror))):
            return recalled
        if is_new:
            await core.recovery.vouch_for_list()
        await self._record(mirror, key)
        # Its settings must be open to change while the origin is gone, and a restore may undo them.
        await (core.recovery.secure() if is_new else core.recovery.try_to_secure())
        return mirror

    async def _recall(self, store: MirrorStore) -> Mirror | None:
        """A mirror that was added after the backup has its own record, so it needs no origin."""
        facts = await self._core.recovery.facts_in(store) if self._catalog.has_lost_writes else Lasting()
        lost = (each for name, each in facts.mirrors.items() if name not in self._known and not each.removed)
        if mirror := next((each for each in lost if each.url == store.record.url), None):
            self._core.recovery.remember(facts)
            await self._core.submit(RecordStores(tuple(facts.mirrors.values())))
        return mirror

    async def _check(self, store: MirrorStore) -> Mirror | None:
        """Returns its record if a restore had lost that."""
        core, mirror = self._core, store.record
        try:
            async with asyncio.timeout(CHECK_S):
                await self._check_host(store)
                if recalled := await self._recall(store):
                    return recalled
                present = [self._stores.origin, *(each for each in self._stores.mirrors if not each.is_away)]
                await check_mirror(store, present, core.recovery.saver_ids() - {""})
        except TimeoutError:
            raise WeightlineError(Code.BAD_REQUEST, f"{mirror.url} or the origin does not answer") from None
        except WeightlineError as error:
            code = Code.CONFLICT if error.reason.code is Code.CONFLICT else Code.BAD_REQUEST
            raise WeightlineError(code, f"the mirror was not added: {error}", "bad_mirror") from None
        return None

    async def remove(self, name: str, key: str | None) -> Mirror:
        await self._core.barrier()
        await self._hear_other_sites()
        if name not in self._known or self._known[name].epoch:
            raise self.unknown(name)
        removed = replace(self._known[name], removed=True)
        is_noted = any(each.id == removed.id for each in removed.former)
        if not is_noted and (token := token_mark(self._stores.open(removed))):
            former = (*removed.former, FormerMirror(removed.id, removed.url, token))[-MAX_MIRRORS:]
            removed = replace(removed, former=former, serial=removed.serial + 1)
        await self._record(removed, key)
        await self._core.recovery.secure()
        return removed

    async def _record(self, mirror: Mirror, key: str | None) -> None:
        """A retry must make the same command, so it has no seats. The catalog keeps those."""
        await self._core.submit(RecordStores((replace(mirror, seats={}),)), key)

    def _record_for(self, name: str, body: MirrorBody) -> Mirror:
        check_name("mirror", name)
        url, sites, origin = (
            body.url.rstrip("/"),
            self._catalog.state.sites,
            self._stores.origin.bucket.access,
        )
        try:
            refuse_plain_http("url", url)
            if "://" not in url or "?" in url or urlsplit(url).password:
                raise ValueError(
                    "write s3://, gs:// or az://BUCKET/PREFIX, or https://HOST:PORT, with no secret"
                )
            is_bucket("mirror", url)  # It refuses an unknown scheme.
            check_options("mirror", url, body.options)
        except (ValueError, WeightlineError) as error:
            raise WeightlineError(Code.BAD_REQUEST, str(error)) from None
        regions = {n: s.region for n, s in sites.items() if not (s.guest or s.removed)}
        if unknown := {*filter(None, (body.region, *body.first_in))} - {*regions, *regions.values()}:
            raise WeightlineError(Code.BAD_REQUEST, f"no trusted site or region is called {min(unknown)}")
        places = tuple(filter(None, (body.region, regions.get(body.region or ""))))
        places = (ORIGIN,) if url == origin.url.rstrip("/") + SECOND_FOLDER else places
        mirror = Mirror(name, url, body.options, places, tuple(sorted(body.first_in)), body.replicated)
        if known := self._known.get(name):
            mirror = replace(mirror, former=known.former)
        if known and known.epoch:
            raise WeightlineError(Code.CONFLICT, f"{name} has been promoted, and keeps that name; use --name")
        if known and not known.removed:
            if (known.url, known.options, known.places) != (url, body.options, places):
                message = (
                    f"mirror {name} is {known.url}, with its own options and region; remove it, or use --name"
                )
                raise WeightlineError(Code.CONFLICT, message)
            mirror = replace(mirror, tenure=known.tenure, serial=known.serial, seats=known.seats)
            return replace(mirror, serial=known.serial + (mirror != known))
        if len(self.in_use) >= MAX_MIRRORS:
            raise WeightlineError(Code.CONFLICT, f"a fleet has at most {MAX_MIRRORS} mirrors")
        return replace(mirror, tenure=known.tenure + 1) if known else mirror

    async def _check_host(self, store: MirrorStore) -> None:
        """The origin's tokens are about to be sent there, so a public authority's word is not enough."""
        access, url = store.bucket.access, urlsplit(store.record.url)
        if is_bucket("mirror", access.url):
            return
        if access.token_file is None or (url.scheme == "https" and access.ca_file is None):
            message = (
                "a cluster on a bucket has tokens for `weightline origin` only if `init --mirror` named one"
            )
            raise WeightlineError(Code.BAD_CONFIG, message)
        if url.scheme == "https":
            try:
                context = ssl.create_default_context(cafile=access.ca_file)
                context.verify_flags &= ~ssl.VERIFY_X509_STRICT
                (await asyncio.open_connection(url.hostname, url.port or 443, ssl=context))[1].close()
            except (OSError, ValueError) as error:
                message = (
                    f"{access.url} is not a `weightline origin` with this cluster's certificate: {error}"
                )
                raise WeightlineError(Code.BAD_CONFIG, message) from None

    async def _hear_other_sites(self) -> None:
        others = nearest_trusted(self._sites) if shares_names(self._sites) else ()
        heard = [each for site in others for each in self._sites.summary(site, MIRRORS) or ()]
        heard += filter(None, [self._stores.promoted])
        if not self._core.names.is_guest and (news := news_among(heard, self._known)):
            await self._core.submit(RecordStores(news))

    async def run(self) -> None:
        async def follow_others() -> None:
            while True:
                await asyncio.sleep(POLL_S)
                if self._sites.home.leads and self.are_understood:
                    with suppress(WeightlineError):
                        await self._hear_other_sites()

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(follow_others())
            tasks.create_task(self._add_configured())
            while True:
                await asyncio.gather(asyncio.sleep(WATCH_EVERY_S), *map(self._watch, self._stores.mirrors))

    async def _add_configured(self) -> None:
        """Only once, so that it stays removed."""
        catalog, wanted = self._catalog, self._core.config.mirror
        while wanted and not (catalog.loaded and FIRST_NAME in self._known):
            await asyncio.sleep(WATCH_EVERY_S if self._refusal else POLL_S)
            if catalog.loaded and not catalog.recovering and FIRST_NAME not in self._known:
                try:
                    await self.add(FIRST_NAME, MirrorBody(wanted.url, wanted.options), if_new=True)
                except WeightlineError as error:
                    self._refusal = str(error) * (error.reason.code is not Code.CATALOG_UNAVAILABLE)

    async def _watch(self, mirror: MirrorStore) -> None:
        try:
            await within(leave_witness(mirror.bucket), ANSWER_S)
            self._problems.pop(mirror.id, None)
        except Exception as error:  # Nothing that a mirror answers may stop the controller.
            self._problems[mirror.id] = str(error) or "it does not answer"
        mirror.is_away = mirror.id in self._problems
        await self._stores.find_promotion([mirror.record])
        is_barred = mirror.is_away or mirror not in self._stores.mirrors or self._core.recovery.is_drill
        if self._sites.home.leads and not is_barred:
            try:
                await within(self._copy_records(mirror), 3 * ANSWER_S)
            except Exception as error:
                log.info("cannot copy the safety records to mirror %s: %r", mirror.record.name, error)

    async def _copy_records(self, mirror: MirrorStore) -> None:
        """What a promotion needs beside claims and holds, and what an own store needs to judge tokens."""
        await self._core.recovery.copy_facts_to(mirror.bucket)
        if mirror.bucket.access.token_file and self._has_turn():
            origin, bucket = self._stores.origin.bucket, mirror.bucket
            # Each cluster tells the mirrors of its own revocations at once, so a long list can wait.
            is_due = self._core.monotonic() >= self._revoked_due.get(mirror.id, 0.0)
            folders = [SUSPENDED, *[REVOKED] * is_due]
            there = {key for folder in (layout.TEAMS, *folders) for key in await bucket.sizes(folder)}
            teams = set(map(layout.team_key, self._catalog.state.teams))
            await in_parallel(lambda key: bucket.put(key, b""), teams - there)
            barred = {key for folder in folders for key in await whole_sizes(origin, folder)}
            await in_parallel(lambda key: bucket.put(key, b""), barred - there)
            await in_parallel(bucket.delete, (key for key in there - barred if key.startswith(SUSPENDED)))
            if is_due:
                self._revoked_due[mirror.id] = self._core.monotonic() + len(barred) / REVOKED_LISTED_A_S
        occasion = len(self._catalog.state.sites), self._core.monotonic() // TEND_EVERY_S
        is_due = self._registered.get(mirror.id) != occasion and not self._core.origin_probe.has_failed
        is_in_charge = shares_names(self._sites) and not self.site_in_charge(())
        if is_due and is_in_charge and await self._core.names.registrar.copy_to(mirror.bucket):
            self._registered[mirror.id] = occasion

    def _has_turn(self) -> bool:
        """The site in charge may not reach the mirror, so the others take turns to do the same."""
        if not (self._sites.me and self.site_in_charge(())):
            return True
        names = sorted([self._sites.me.name, *nearest_trusted(self._sites)])
        return names[int(self._core.now() // WATCH_EVERY_S) % len(names)] == self._sites.me.name

    async def views(self, with_progress: bool = True) -> list[MirrorView]:
        """Only the site in charge knows of the versions that this one has never used."""
        origin = [self.view(each) for each in filter(None, [self._stores.promoted])]
        if with_progress and self.in_use and (other := self.site_in_charge(())):
            with suppress(WeightlineError):
                told = await self._sites.ask(other, VIEWS, True)
                if [(each.name, each.url) for each in told] == [
                    (each.name, each.url) for each in self.in_use
                ]:
                    return origin + told
        return origin + [self.view(each, with_progress) for each in self.in_use]

    def unknown(self, name: str) -> WeightlineError:
        return WeightlineError(
            Code.NOT_FOUND, f"there is no mirror {shown(name)}; `weightline mirrors` lists them"
        )

    def view(self, mirror: Mirror, with_progress: bool = True) -> MirrorView:
        state, id = self._catalog.state, mirror.id
        with_progress &= not (mirror.removed or mirror.epoch)
        records = list(state.stored.values()) if with_progress else []
        for name, version in state.versions.items() if with_progress else ():
            if name not in state.stored and not version.purged:
                records.append(Stored(name, version.bytes, version.terms.only_in))
        lacking = [r for r in records if not (r.is_purged or id in r.whole_in) and mirror.admits(r.only_in)]
        uncleared = [each for each in records if each.is_purged and id not in each.cleared_in]
        problems = (f"{each.name}: {each.problem}" for each in (*lacking, *uncleared) if each.problem)
        condition = "away" if id in self._problems else "filling" if lacking else "ready"
        return MirrorView(
            name=mirror.name,
            url=mirror.url,
            state="origin" if mirror.epoch else "removed" if mirror.removed else condition,
            lacking_versions=len(lacking),
            lacking_bytes=sum(each.bytes for each in lacking),
            uncleared_versions=len(uncleared),
            problem=self._problems.get(id) or next(problems, None),
            options=mirror.options,
            places=mirror.places,
            first_in=mirror.first_in,
            replicated=mirror.replicated,
            epoch=mirror.epoch,
        )

    def notices(self) -> list[str]:
        is_refused = self._refusal and FIRST_NAME not in self._known and not self._core.recovery.is_drill
        notices = [self._refusal] if is_refused else []
        for view in map(self.view, self.in_use if self._problems or self._troubled else ()):
            if view.problem:
                what = "does not answer" if view.state == "away" else "is not up to date"
                notices.append(
                    f"mirror {view.name} {what}, and lacks {view.lacking_versions} versions: {view.problem}"
                )
        records = self._troubled.values() if self.in_use else ()
        if lost := [each for each in records if each.whole_in and ORIGIN not in each.whole_in]:
            problem = next((f" ({each.problem})" for each in lost if each.problem), "")
            notices.append(
                f"the origin has lost or damaged files of {len(lost)} versions, such as {lost[0].name}, "
                f"which are being copied back from a mirror{problem}"
            )
        return notices
