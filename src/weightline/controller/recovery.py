"""What makes a restore whole: keeping the facts that must outlast it, and saving lost versions again."""

import asyncio
import logging
from collections.abc import Iterator
from contextlib import nullcontext, suppress
from functools import reduce
from time import monotonic, time

import msgspec

from weightline.catalog import operations
from weightline.catalog.catalog import Catalog
from weightline.common import checked_json
from weightline.common.config import ControllerConfig
from weightline.controller.submitter import Submitter
from weightline.etcd import lasting, takeover
from weightline.etcd.backup import BackupInfo
from weightline.etcd.lasting import Kept, Lasting, Serial
from weightline.etcd.supervisor.founding import new_cluster_id
from weightline.origin import layout
from weightline.origin.bucket import Gone
from weightline.origin.listing import leave_witness, read_listed, whole_sizes
from weightline.origin.store import Origin
from weightline.policy.state import CatalogState, Transition
from weightline.records import commands
from weightline.records.reasons import Code, WeightlineError

RETRY_S = 0.5
_ORIGIN_RETRY_S = 5.0
_REFUSED_RETRY_S = 10.0
_MERGED_AT_ONCE = 100
_SAVE_EVERY_S = 0.2
_FOLDER = f"{layout.FORMAT}/catalogs"
log = logging.getLogger(__name__)


class Recovery:
    """Saves again what a restore or an accepted loss has dropped.

    The catalog's header says `recovering` until some leader has finished.
    """

    def __init__(
        self, config: ControllerConfig, catalog: Catalog, origin: Origin, submitter: Submitter
    ) -> None:
        self._config = config
        self._catalog = catalog
        self._origin = origin
        self._submitter = submitter
        self._lasting = Lasting()
        self._unsaved: list[Lasting] = []
        self._to_save = asyncio.Event()
        self._to_upload = asyncio.Event()
        self._serials: tuple[int, dict[str, str]] | None = None
        self._problem = ""

    async def run(self) -> None:
        self._lasting = await asyncio.to_thread(lasting.recall, self._config)
        self._tell_others()
        await asyncio.gather(
            self._keep_on_disk(),
            self._keep_at_origin(),
            self._recover_while_leading(),
            self._repeat_own_facts(),
            self._learn_from_others(),
        )

    def catalog_changed(self, transitions: list[Transition]) -> None:
        facts = lasting.facts_in(self._catalog.cluster, (new for _, new in transitions))
        if (serials := (self._catalog.generation, self._catalog.serials)) != self._serials:
            self._serials, seen = serials, (self._catalog.generation, self._catalog.revision)
            facts = facts.merged(
                Lasting(serials={name: Serial(seen, each) for name, each in serials[1].items()})
            )
        if facts != Lasting(self._lasting.cluster):
            self.remember(facts)

    def notices(self) -> list[str]:
        if not self._catalog.recovering:
            damaged = sorted(self._origin.damaged_claims)
            notice = (
                f"{len(damaged)} versions could not be saved again, because their records at the origin are "
                f"damaged ({', '.join(damaged[:3])}); put those objects back and run "
                "`weightline catalog recover-versions`, or publish the models under new tags"
            )
            return [notice] * bool(damaged)
        cause = f" ({self._problem})" if self._problem else ""
        return [f"the versions that only the origin remembers are still to be saved again{cause}"]

    async def known_facts(self, cluster: str, *, need_origin: bool = False) -> Lasting | None:
        """What the controllers and the origin know of that cluster, or None if none has heard of it.

        An empty id stands for this cluster. Unless it is needed, an origin that is away adds nothing.
        """
        own = self._lasting
        known = own if cluster in ("", own.cluster) else None
        if cluster := cluster or self.cluster:
            if (heard := self._heard_of(cluster)).took_over:
                known = (known or Lasting()).merged(heard)
            with nullcontext() if need_origin else suppress(WeightlineError):
                for listed in (await whole_sizes(self._origin.bucket, f"{_FOLDER}/{cluster}")).items():
                    known = (known or Lasting()).merged(await self._download(*listed))
        return known

    async def own_facts(self, beside: str) -> Lasting:
        """This cluster's facts, as far as they bear on a backup that names the cluster `beside`."""
        if beside == self.cluster:
            return self._lasting
        return (await self.known_facts("") or Lasting()).merged(Lasting(self.cluster))

    async def take_over(self, own: Lasting, info: BackupInfo) -> Lasting:
        """All facts that hold once this cluster goes on from a lost one's backup."""
        return takeover.begin(own, await self._every_list(), info, time(), new_cluster_id())

    async def note_takeover(self, facts: Lasting) -> None:
        """Tells the origin first, so that it also holds if an old backup is restored again later."""
        key = f"{_FOLDER}/{facts.cluster}/{self._config.name}/{layout.new_id()}.json"
        # A restore must work without the origin too.
        with suppress(WeightlineError, Gone):
            # The restore may yet fail, and a serial would say that this controller has run under that id.
            await self._origin.bucket.put(
                key, checked_json.encode(msgspec.structs.replace(facts, serials={}))
            )

    def remember(self, facts: Lasting) -> None:
        self._unsaved.append(facts)
        self._to_save.set()

    @property
    def cluster(self) -> str:
        """The id that this controller last saw, even if the catalog is closed, or else the others' id."""
        if self._lasting.cluster:
            return self._lasting.cluster
        heard = self._catalog.replica.rejoin.audible(monotonic()).values()
        known = [Lasting(news.cluster, took_over=news.took_over) for news in heard if news.cluster]
        return max(known, key=lambda each: each.last_takeover, default=Lasting()).cluster

    async def recover(self) -> None:
        """Tries once to save again what was lost.

        It is safe to repeat, and to overlap with another controller.
        """
        catalog = self._catalog
        try:
            await catalog.barrier()
            generation = catalog.generation
            self._origin.damaged_claims.clear()
            await leave_witness(self._origin.bucket)
            facts = await self.known_facts(catalog.cluster, need_origin=True) or Lasting()
            lists = await self._every_list()
            if later := _later_id(facts, lists, catalog.replica.describe().serial):
                successor = await self.known_facts(later, need_origin=True) or Lasting(later)
                facts = successor.merged(msgspec.structs.replace(facts, cluster=later))
                await operations.change_id(catalog, generation, later)
            anywhere = _together(lists)
            retired, were_purged = facts.retired | anywhere.retired, facts.purged | anywhere.purged
            for purged in (False, True):
                for manifest, gpus in await self._origin.claims_beyond(set(catalog.state.versions), purged):
                    name = manifest.version
                    command = commands.SaveVersion(
                        manifest, gpus, 0, purged or name in were_purged, retired=name in retired
                    )
                    await self._submitter.submit(command)
            await self._repeat(_commands_for(facts, catalog.state))
            await self._repeat(_commands_to_keep(facts, catalog.state))
            self.remember(facts)
            await operations.end_recovery(catalog, generation)
        except WeightlineError as error:
            self._problem = str(error)
            raise
        self._problem = ""

    async def _every_list(self) -> list[Lasting]:
        sizes = await whole_sizes(self._origin.bucket, _FOLDER)
        return [await self._download(*listed) for listed in sizes.items()]

    def _tell_others(self) -> None:
        own = self._lasting
        self._catalog.replica.rejoin.update(cluster=own.cluster, took_over=own.took_over)

    def _heard_of(self, cluster: str) -> Lasting:
        """What the controllers say of a takeover under that id."""
        heard = self._catalog.replica.rejoin.audible(monotonic()).values()
        said = (Lasting(took_over=news.took_over) for news in heard if news.cluster == cluster)
        return reduce(Lasting.merged, said, Lasting(cluster))

    async def _learn_from_others(self) -> None:
        while True:
            await asyncio.sleep(RETRY_S)
            heard = self._heard_of(self._lasting.cluster)
            # What is unsaved may be about to change the cluster's id.
            if heard.took_over.keys() - self._lasting.took_over.keys() and not self._unsaved:
                self.remember(heard)

    async def _repeat_own_facts(self) -> None:
        """Restores the facts that this controller has on its disk.

        If it was away while a loss was accepted, it may know what the new generation's founder never saw.
        """
        catalog, done = self._catalog, None
        while True:
            await asyncio.sleep(RETRY_S)
            if catalog.loaded and (now := (catalog.generation, self._lasting)) != done:
                with suppress(WeightlineError):
                    await catalog.barrier()
                    lost = _commands_for(self._lasting, catalog.state)
                    if self._lasting.cluster != catalog.cluster or await self._repeat(lost):
                        done = now
                    else:
                        await asyncio.sleep(_REFUSED_RETRY_S)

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

    async def _upload(self, cluster: str) -> None:
        """Under a new key, since the origin replaces no object. The old list may be the longer one."""
        bucket, folder = self._origin.bucket, f"{_FOLDER}/{cluster}/{self._config.name}"
        old = await bucket.sizes(folder)
        stored = Lasting()
        for listed in old.items():
            stored = stored.merged(await self._download(*listed))
        if self._lasting.cluster == cluster and (merged := stored.merged(self._lasting)) != stored:
            await bucket.put(f"{folder}/{layout.new_id()}.json", checked_json.encode(merged))
            for key in old:
                await bucket.delete(key)

    async def _download(self, key: str, size: int) -> Lasting:
        if (content := await read_listed(self._origin.bucket, key, size)) is None:
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, f"{key} was replaced while it was being read")
        try:
            return checked_json.decode(content, Lasting)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return Lasting()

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

    async def _keep_on_disk(self) -> None:
        # The origin may have missed the last change before a restart.
        self._to_upload.set()
        while await self._to_save.wait():
            self._to_save.clear()
            before = self._lasting
            while self._unsaved:
                # Among themselves first, since the whole list is long and a fleet may enrol at once.
                some, self._unsaved = self._unsaved[:_MERGED_AT_ONCE], self._unsaved[_MERGED_AT_ONCE:]
                self._lasting = self._lasting.merged(reduce(Lasting.merged, some))
            if self._lasting != before:
                self._tell_others()
                self._to_upload.set()
                await asyncio.to_thread(lasting.remember, self._config, self._lasting)
                await asyncio.sleep(_SAVE_EVERY_S)

    async def _keep_at_origin(self) -> None:
        while await self._to_upload.wait():
            self._to_upload.clear()
            if cluster := self._lasting.cluster:
                try:
                    await self._upload(cluster)
                    await asyncio.sleep(_SAVE_EVERY_S)
                except (WeightlineError, Gone) as error:
                    log.warning("cannot copy retirements and revocations to the origin yet: %s", error)
                    self._to_upload.set()
                    await asyncio.sleep(_ORIGIN_RETRY_S)


def _together(lists: list[Lasting]) -> Lasting:
    """A version at the origin may have been retired by a cluster that is lost, or under an earlier id."""
    return reduce(Lasting.merged, (msgspec.structs.replace(each, cluster="") for each in lists), Lasting())


def _later_id(own: Lasting, lists: list[Lasting], serial: str) -> str:
    """The id that this cluster got in a takeover, if its catalog has gone back to one from before that.

    A list has a controller's `serial` only if that controller has run under the list's id.
    """
    ours = (each for each in lists if any(known.number == serial for known in each.serials.values()))
    latest = max((own, *ours), key=lambda each: each.last_takeover)
    return "" if latest.cluster == own.cluster else latest.cluster


def _commands_for(facts: Lasting, state: CatalogState) -> Iterator[commands.Command]:
    """Yields the commands that make the catalog show these facts.

    Commit each before taking the next, which depends on `state`.
    """
    for name in sorted(facts.retired & state.versions.keys()):
        if not state.versions[name].retired:
            yield commands.RetireVersion(name, force=True)
        if name in facts.purged and not state.versions[name].purged:
            yield commands.PurgeVersion(name)
    for name, credential in sorted(facts.revoked):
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
        known = state.enrolments.get(each.name)
        if known is None or (known.credential is None and credential not in known.revoked):
            yield commands.EnrolMachine(each.name, credential, each.for_pods, was_lost=True)


def _commands_to_keep(facts: Lasting, state: CatalogState) -> Iterator[commands.Command]:
    """Only a clock says which request is the later, so none is repeated that would release a copy."""
    for name, kept in sorted(facts.kept.items()):
        version = state.versions.get(name)
        if version and not version.retired and version.keep < kept.copies:
            known = Kept.of(version)
            if known is None or known < kept:
                yield commands.WarmVersion(name, kept.copies, keep=True, was_accepted=True)
