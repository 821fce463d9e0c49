"""The origin: it keeps every version's bytes, and ties each name to the same bytes for ever."""

import asyncio
import logging
import time
from array import array
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Collection, Iterable, Iterator, Sequence
from contextlib import aclosing, contextmanager, suppress

import msgspec

from weightline.common.chunks import HASH_BYTES, Buffer, hash_chunks
from weightline.common.config import OriginAccess
from weightline.net.network import Network
from weightline.origin import layout, uses
from weightline.origin.bucket import Bucket, Gone
from weightline.origin.copies import Copies
from weightline.origin.layout import Claim, Kind, StoredCopy
from weightline.origin.listing import exists, leave_witness, read_listed, whole_pages, whole_sizes
from weightline.origin.passes import is_pass
from weightline.origin.providers import Provider
from weightline.origin.purge import FEW_NAMES, VERSIONS_AT_A_TIME, NeededAmong, Purge, holds_of
from weightline.origin.tasks import SharedCalls, drop, in_parallel
from weightline.records.base import Data
from weightline.records.deltas import all_stored
from weightline.records.manifests import MANIFEST_FORMAT, FileEntry, Manifest, check_files
from weightline.records.names import shown
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import ORIGIN
from weightline.records.versions import Terms

_REMEMBER_S = 5.0
"""How long a listing of a file's copies is used for."""

log = logging.getLogger(__name__)


class Saved(Data):
    claim: Claim
    purged: bool
    clusters: frozenset[str]
    """Those that have saved it. An empty id may be any, since claims before release 0.6.0 name none."""
    is_settled: bool = True
    """Otherwise a site has claimed it, and nothing shows that most sites have voted for it."""


class WrongBytes(WeightlineError):
    """A store has a file, but not with the bytes that were saved."""


class Origin:
    """Reads files at the origin, claims versions' names there, and purges them."""

    def __init__(
        self, access: OriginAccess, network: Network | None = None, *, token: str | None = None
    ) -> None:
        """Nodes give their network. Clients give none, and may give the token itself."""
        self.id = self.hashed_as = ORIGIN
        """A promoted mirror keeps its own name in the marks of hashed copies."""
        self.bucket = Bucket(access, network, token)
        self.copies = Copies(self.bucket, may_skim=not (token and is_pass(token)))
        self.hint_secret = None if access.url.lower().startswith(("http:", "https:")) else token
        self.damaged_claims: set[str] = set()
        """The keys of the records that `claims_beyond` had to pass over."""
        self._known: dict[str, list[StoredCopy]] = {}
        self._known_until = 0.0
        self._holds: dict[str, array[int]] = {}
        self._failed_at: dict[str, float] = {}
        """By the id of a link: when its bucket last failed."""
        self._right: dict[str, str] = {}
        """By digest: the key of the copy that had a chunk right, after a read of it had gone wrong."""
        self._look_up = SharedCalls(self._list_copies)

    async def read(
        self,
        file: FileEntry,
        offset: int,
        length: int,
        at_once: bool = False,
        on_head: Callable[[], object] = lambda: None,
    ) -> AsyncGenerator[Buffer]:
        """Exactly that range. The caller checks it against the chunk list."""
        if length == 0:
            return
        problem: Gone | WeightlineError = Gone("is gone")
        async for copy in self._candidates(file):
            try:
                place = await self.copies.place(copy)
                async for piece in place.bucket.stream(
                    place.key, offset, length, file.bytes, place.version, at_once, on_head
                ):
                    offset += len(piece)
                    length -= len(piece)
                    yield piece
                return
            except Gone as error:
                problem = error if isinstance(problem, Gone) else problem
            except WeightlineError as error:
                # Any version may have left a link, to a bucket that has nothing to do with this one.
                if copy.kind is not Kind.LINKED:
                    raise
                problem, self._failed_at[copy.id] = error, time.monotonic()
        raise _changed(file, problem) if isinstance(problem, Gone) else problem

    async def chunk_list(self, file: FileEntry) -> bytes:
        if file.bytes == 0:
            return b""
        problem = Gone("is gone")
        async for copy in self._candidates(file):
            try:
                return (await self.copies.record(copy)).chunk_list
            except Gone as error:
                problem = error
        raise _changed(file, problem)

    async def right_chunk(self, file: FileEntry, chunk: int, chunk_list: bytes) -> Buffer:
        """From any of its copies, which later reads then prefer.

        Clocks order a file's copies, and any publisher can add a link.
        """
        offset, problems = chunk * file.chunk_bytes, list[WeightlineError]()
        length = min(file.chunk_bytes, file.bytes - offset)

        async def read(copy: StoredCopy) -> Buffer | None:
            try:
                place = await self.copies.place(copy)
                pieces = place.bucket.stream(place.key, offset, length, file.bytes, place.version)
                data = b"".join([piece async for piece in pieces])
            except Gone:
                return None
            except WeightlineError as error:
                problems.append(error)
                return None
            if chunk_list.startswith(hash_chunks(data, file.chunk_bytes), chunk * HASH_BYTES):
                self._right[file.digest] = copy.key
                return data
            problems.append(WrongBytes.of(_changed(file, Gone("has changed")).reason))
            return None

        self.forget_copies()
        reads = [asyncio.create_task(read(copy)) async for copy in self._candidates(file)]
        try:
            for each in asyncio.as_completed(reads):
                if data := await each:
                    return data
        finally:
            drop(*reads)
        raise min(problems, key=lambda e: isinstance(e, WrongBytes), default=_changed(file, Gone("is gone")))

    def forget_copies(self) -> None:
        """Drops the listed copies after a read gave wrong bytes, since a repair may have added one.

        Any thread may call it.
        """
        self._known_until = 0.0

    async def expect_reads(self, files: Collection[FileEntry]) -> None:
        """Looks small files up together, which their reads would otherwise do one by one."""
        found = await self.copies.find([file.sha256 for file in files], surely=False)
        self._remembered().update(
            {f.digest: [c for c in found[f.sha256] if c.digest == f.digest] for f in files}
        )

    def _remembered(self) -> dict[str, list[StoredCopy]]:
        if time.monotonic() > self._known_until:
            self._known, self._known_until = {}, time.monotonic() + _REMEMBER_S
        return self._known

    async def _candidates(self, file: FileEntry) -> AsyncIterator[StoredCopy]:
        """The copies seen lately, and then any others that a fresh look finds."""
        tried = self._remembered().get(file.digest, [])
        for copy in sorted(tried, key=self._last_failure):
            yield copy
        found = await self._look_up(file.sha256)
        self._known[file.digest] = found = [copy for copy in found if copy.digest == file.digest]
        for copy in sorted(found, key=self._last_failure):
            if copy not in tried:
                yield copy

    def _last_failure(self, copy: StoredCopy) -> tuple[bool, bool, float]:
        return copy.key != self._right.get(copy.digest), copy.unfit, self._failed_at.get(copy.id, 0.0)

    async def _list_copies(self, sha256: str) -> list[StoredCopy]:
        return (await self.bucket.hedged(lambda: self.copies.find([sha256])))[sha256]

    async def device(self) -> str:
        """The same for two stores that may share a disk. Empty if it cannot say."""
        scheme, access = self.bucket.access.url.partition(":")[0], self.bucket.access
        if scheme not in ("http", "https"):
            return (Provider(scheme, access.options).endpoint or access.url).rstrip("/")
        with suppress(Gone):
            return (await self.bucket.get(layout.DEVICE)).decode(errors="replace")
        return ""

    async def complete_manifest(
        self,
        version: str,
        files: Sequence[tuple[str, int, str]],
        folders: Sequence[str] = (),
        hold_id: str | None = None,
        also_held: Iterable[str] = (),
    ) -> Manifest:
        """Builds the manifest of uploaded (path, bytes, SHA-256), and keeps purges away from them.

        Only a key that an upload wrote after hashing the bytes links a SHA-256 to a digest. So a request with
        a wrong hash finds nothing, and leaves nothing that another version could pick up.
        """
        check_files(version, files)
        hashes = sorted({sha256 for _, _, sha256 in files}.union(also_held))
        hold = f"{layout.holds_folder(version)}/{hold_id or layout.new_id()}"
        try:
            await uses.put_hold(self.bucket, hold, hashes)
        except Gone:
            raise WeightlineError(
                Code.ORIGIN_UNAVAILABLE, f"{self.bucket.access.url} does not exist"
            ) from None
        try:
            entries = await self.entries(files)
        except WeightlineError:
            with suppress(WeightlineError):
                await uses.drop_hold(self.bucket, hold, hashes)
            raise
        return Manifest(MANIFEST_FORMAT, version, entries, tuple(sorted(folders)))

    async def entries(self, files: Sequence[tuple[str, int, str]]) -> tuple[FileEntry, ...]:
        """Of uploaded (path, bytes, SHA-256), by path. Hold them first."""
        found = await self.copies.find(sorted({sha256 for _, _, sha256 in files}))
        chosen = dict(zip(found, await in_parallel(self.copies.dependable, found.values()), strict=True))
        return tuple(_entry(path, size, chosen[sha256]) for path, size, sha256 in sorted(files))

    async def confirm_hold(self, version: str, hold_id: str) -> None:
        """Call it after the claim. Until then a purge may take the hold for an abandoned one."""
        hold = f"{layout.holds_folder(version)}/{hold_id}"
        # In this order, since a purge deletes the hold before its mark.
        if await exists(self.bucket, layout.hold_mark_key(hold)) or not await exists(self.bucket, hold):
            message = (
                f"a purge took the publish of {version} for an abandoned one; check the clocks, and retry"
            )
            raise WeightlineError(Code.CONFLICT, message)

    async def claim(self, wanted: Claim) -> Claim:
        """Ties the name to these bytes and terms, beyond the reach of a purge or a restore of the catalog.

        Returns the claim that owns the name, whose folders and GPUs may be an earlier publisher's.
        """
        name, cluster = wanted.manifest.version, wanted.cluster
        key = layout.version_key(name)
        # Looking first keeps a name safe on a server that ignores the condition of a write.
        owner = await self._read_claim(key)
        if owner is None and await self.bucket.create(key, wanted.encoded()):
            return wanted
        owner = owner or await self._read_claim(key)
        if owner is None:
            raise WeightlineError(
                Code.ORIGIN_UNAVAILABLE, f"cannot read the origin's record of {name}, at {key}"
            )
        if not owner.manifest.same_bytes(wanted.manifest):
            raise name_taken(name)
        require_same_terms(name, owner.terms, wanted.terms)
        is_anothers = cluster and owner.cluster != cluster
        if is_anothers and (await self._is_given_up(name) or not await self.note_saved(name, cluster)):
            message = f"another cluster on the origin has purged {name}; publish under a new tag"
            raise WeightlineError(Code.VERSION_RETIRED, message)
        return owner

    async def keep_spare(self, claim: Claim) -> None:
        """A version that is newer than the last backup would otherwise rest on one object."""
        key = layout.version_key(claim.manifest.version)
        if not await self._create(spare := layout.spare_key(key), claim.encoded()):
            with suppress(Gone):
                if (kept := Claim.read(key, await self.bucket.get(spare))) and kept.taken == claim.taken:
                    return
            await self.bucket.delete(spare)
            await self._create(spare, claim.encoded())

    async def _create(self, key: str, content: bytes) -> bool:
        with self._writing():
            return await self.bucket.create(key, content)

    @contextmanager
    def _writing(self) -> Iterator[None]:
        try:
            yield
        except Gone:
            message = f"{self.bucket.access.url} answers 404 to a write"
            raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message) from None

    async def note_saved(self, version: str, cluster: str) -> bool:
        """Call it before committing a version that another cluster has claimed. False if that is purged.

        Without the note, a restore would lose the version, and the other cluster's purge its files.
        """
        await self.leave_note(version, cluster)
        return not await self._is_given_up(version)

    async def leave_note(self, version: str, cluster: str) -> None:
        """A site leaves one beside its own claim too, so that the loss of that does not free the name."""
        await in_parallel(self._put, (layout.saver_key(version, cluster), layout.saved_key(version, cluster)))

    async def adopt(self, claim: Claim, cluster: str) -> bool:
        """As `note_saved`. It also holds the files, if their publisher's hold has gone."""
        return await self.hold_again(claim) and await self.note_saved(claim.manifest.version, cluster)

    async def hold_again(self, claim: Claim) -> bool:
        """False if it has no hold because it is purged."""
        name, folder = claim.manifest.version, layout.holds_folder(claim.manifest.version)
        holds = await self.bucket.sizes(folder)
        if any(not layout.is_mark(key) and layout.hold_mark_key(key) not in holds for key in holds):
            return True
        if await self._is_given_up(name):
            return False
        hold = f"{folder}/{layout.new_id()}"
        hashes = sorted({file.sha256 for file in all_stored(claim.manifest, claim.delta).files})
        with self._writing():
            await uses.put_hold(self.bucket, hold, hashes)
        if is_given_up := await self._is_given_up(name):
            await uses.drop_hold(self.bucket, hold, hashes)
        return not is_given_up

    async def _is_given_up(self, version: str) -> bool:
        # In this order, since a purge replaces the first with the second.
        keys = layout.purging_key(version), layout.purged_key(version)
        return any([await exists(self.bucket, key) for key in keys])

    async def announce_purge(self, version: str) -> None:
        await self._put(layout.purging_key(version))

    async def objects_of(
        self, hashed: Collection[str] | None, folder: str = layout.VERSIONS
    ) -> dict[str, int]:
        """The sizes of at least those versions' claims and of the notes beside them, or of all."""
        if hashed is None or len(hashed) > FEW_NAMES:
            return await whole_sizes(self.bucket, folder)
        found = await in_parallel(lambda name: self._beside(f"{folder}/{name}"), hashed)
        return {key: size for sizes in found for key, size in sizes.items()}

    async def _objects_of(self, version: str) -> dict[str, int]:
        return await self.objects_of([layout.hashed(version)])

    async def _beside(self, stem: str) -> dict[str, int]:
        listed = dict[str, int]()
        async with aclosing(whole_pages(self.bucket, stem.rpartition("/")[0], after=stem)) as pages:
            async for page in pages:
                listed |= {one["path"]: one["size"] for one in page if one["path"].startswith(stem)}
                if page and page[-1]["path"] not in listed:
                    break
        return listed

    async def savers_of(self, version: str) -> set[str]:
        """As `Saved.clusters`."""
        key, listed = layout.version_key(version), await self._objects_of(version)
        content = await read_listed(self.bucket, key, listed[key]) if key in listed else None
        claim = Claim.read(key, content or b"")
        return {claim.cluster if claim else "", *layout.savers_in(listed).get(key, ())}

    async def _put(self, key: str, content: bytes = b"") -> None:
        with self._writing():
            await self.bucket.put(key, content)

    async def mend_claim(self, saved: Claim, cluster: str = "", is_site: bool = False) -> None:
        """Writes a saved version's record and hold again if they are lost. Restores and purges go by them.

        It never replaces one that its checksum shows to be whole. It also notes that `cluster` has
        another's version, which release 0.6.0 did not, and what a site had saved before it became one.
        """
        name = saved.manifest.version
        key = layout.version_key(name)

        def is_right(content: bytes | None) -> Claim | None:
            owner = Claim.read(key, content or b"")
            if owner and (owner.manifest.files, owner.terms) == (saved.manifest.files, saved.terms):
                return owner
            if owner and layout.has_checksum(content or b""):
                message = (
                    f"the origin's record of {name}, at {key}, has other bytes or terms than this catalog"
                )
                raise WeightlineError(Code.VERSION_CONFLICT, message)
            return None

        owner = None
        with suppress(Gone):
            if not (owner := is_right(await self.bucket.get(key))):
                # That may have been a gateway's page, which a listing would not bear out.
                size = (await self._objects_of(name)).get(key)
                if size is None or is_right(await read_listed(self.bucket, key, size)):
                    return
                await self.bucket.delete(key)
        note = layout.saver_key(name, cluster)
        is_due = is_site or (owner or saved).cluster not in ("", cluster)
        if cluster and is_due and not await exists(self.bucket, note):
            await self.leave_note(name, cluster)
        if owner is None and saved.site and not cluster:
            await self._put(layout.saved_key(name, saved.cluster))
        if owner is None and await self._create(key, saved.encoded()) and self.id == ORIGIN:
            log.warning("wrote the origin's record of %s again, since it was lost or damaged", name)
        if not await self._read_spare(key):
            await self.keep_spare(owner or saved)
        with suppress(Gone):
            await self.hold_again(owner or saved)

    async def claim_of(self, version: str) -> Claim | None:
        return await self._read_claim(layout.version_key(version))

    async def record_of(self, version: str) -> tuple[Claim, bool] | None:
        """With whether it was purged. None only if a listing bears out that the name was never saved here."""
        claim, key = (await self.sure_claim_of(version))[0], layout.version_key(version)
        with suppress(Gone):
            claim = claim or Claim.read(key, await self.bucket.get(layout.spare_key(key)))
        return (claim, await self.is_purged(version)) if claim else None

    async def sure_claim_of(self, version: str) -> tuple[Claim | None, bool]:
        """With whether the name has been claimed, as the notes beside a lost claim still show."""
        claim, key = await self.claim_of(version), layout.version_key(version)
        listed = {} if claim else await self._objects_of(version)
        if key in listed and not (claim := await self.claim_of(version)):
            raise WeightlineError(
                Code.ORIGIN_UNAVAILABLE, f"cannot read the origin's record of {version}, at {key}"
            )
        return claim, bool(claim or listed)

    async def is_purged(self, version: str) -> bool:
        # A gateway that answers with its own page seems to have every key.
        return await exists(self.bucket, key := layout.purged_key(version)) and key in await self._objects_of(
            version
        )

    async def claims_beyond(
        self,
        known: Collection[str],
        purged: bool = False,
        note_damage: bool = True,
        having: Collection[str] | None = None,
        holding: Collection[str] | None = None,
    ) -> list[tuple[Manifest, int]]:
        """The manifests and GPUs of other versions than `known` that have, or have not, been purged.

        It may leave out those that have none of the SHA-256s in `having`. If only `holding` of the known
        can still have a hold, the others then cost nothing.
        """
        users = None if having is None else await uses.users_of(self.bucket, having)
        known = known if users is None or holding is None else holding
        saved = await self.saved_beyond(known, note_damage, among=users)
        return [(each.claim.manifest, each.claim.gpus) for each in saved if each.purged == purged]

    async def saved_beyond(
        self,
        known: Collection[str],
        note_damage: bool = True,
        only_unheld: bool = False,
        among: Collection[str] | None = None,
    ) -> list[Saved]:
        """Every other version than `known`, whichever cluster has saved it. `among` has hashed names."""
        if among is not None and not among:
            return []
        passed_over = set(map(layout.hashed, known))
        wanted = None if among is None else set(among) - passed_over
        listed = await self.objects_of(wanted) | await self.objects_of(wanted, layout.SPARES)
        claimed = {layout.name_hash_in(key): key for key in layout.claims_in(listed)}
        names = claimed.keys() - passed_over if wanted is None else claimed.keys() & wanted
        keys = {claimed[name] for name in names}
        held = {key.rpartition("/")[0] for key in await holds_of(self.bucket, names)}
        if only_unheld:
            settled = set(map(layout.name_hash_in, held.union(k for k in listed if k.endswith(".purged"))))
            keys = {key for key in keys if layout.name_hash_in(key) not in settled}

        async def is_purged(manifest: Manifest) -> bool:
            if layout.purged_key(manifest.version) in listed:
                return True
            if layout.holds_folder(manifest.version) in held:
                return False
            # Either a release that left no word of a purge took its hold away, or the origin lost that.
            return not all((await self.copies.find([file.sha256 for file in manifest.files])).values())

        savers = layout.savers_in(listed)

        async def read(key: str) -> Saved | None:
            claim = None
            for copy in (key, layout.spare_key(key)):
                if claim is None and copy in listed:
                    claim = Claim.read(key, await read_listed(self.bucket, copy, listed[copy]) or b"")
            if claim is None and note_damage:
                self.damaged_claims.add(key)
                log.warning("the origin's record %s is damaged, so its version cannot be saved again", key)
            if claim is None:
                return None
            clusters = frozenset({claim.cluster, *savers.get(key, ())})
            is_settled = not claim.site or key in savers or layout.spare_key(key) in listed
            return Saved(claim, await is_purged(claim.manifest), clusters, is_settled)

        return list(filter(None, await in_parallel(read, sorted(keys))))

    async def _read_claim(self, key: str) -> Claim | None:
        try:
            return Claim.read(key, await self.bucket.get(key)) or await self._read_spare(key)
        except Gone:
            return None

    async def _read_spare(self, key: str) -> Claim | None:
        """A publisher's pass may not read it."""
        with suppress(Gone, WeightlineError):
            return Claim.read(key, await self.bucket.get(layout.spare_key(key)))
        return None

    async def purge(
        self, manifest: Manifest, others: Iterable[Manifest], *more: Manifest, beside: uses.Beside = ()
    ) -> int:
        """Deletes the files of a purged version that nothing else needs, and returns the bytes freed.

        `others` are the versions that the catalog has and has not purged. It is safe to repeat.
        `more` versions share its listings.
        """
        purged, purge = [manifest, *more], Purge(self.bucket, self.copies, time.time(), self._holds, beside)
        free = {file.sha256 for each in purged for file in each.files}
        names, known = [each.version for each in purged], set[str]()
        for count, other in enumerate(others, 1):
            free.difference_update(file.sha256 for file in other.files)
            known.add(other.version)
            if count % VERSIONS_AT_A_TIME == 0:
                await asyncio.sleep(0)
        users = await uses.users_of(self.bucket, free, beside) if free else set()
        for each in await self.saved_beyond(known.union(names), False, only_unheld=True, among=users):
            if not each.purged:
                free -= {file.sha256 for file in all_stored(each.claim.manifest, each.claim.delta).files}
        with self._writing():
            return await purge.run(names, free, known)

    async def sweep(
        self, others: Iterable[Manifest], now: float, needed_among: NeededAmong, since: float = 0.0
    ) -> int:
        """Deletes the week-old files that nothing holds or needs, and returns the bytes freed."""
        await self.complete_index()
        with self._writing():
            return await Purge(self.bucket, self.copies, now, self._holds).sweep(others, needed_among, since)

    async def complete_index(self) -> None:
        """Gives every version that is not purged a hold, and every hold its entries under uses/."""
        await leave_witness(self.bucket)
        unheld = await self.saved_beyond((), note_damage=False, only_unheld=True)
        await in_parallel(self.hold_again, [each.claim for each in unheld if not each.purged])
        with self._writing():
            await uses.enter_all(self.bucket)

    async def needed_among(self, hashes: Collection[str]) -> set[str]:
        """The SHA-256s that some saved version holds here. A publish that was refused does not count."""
        holds = await Purge(self.bucket, self.copies, 0.0, self._holds).holds_on(hashes)
        saved = await self.saved_beyond((), False, among=set(map(layout.name_hash_in, holds)))
        manifests = (all_stored(each.claim.manifest, each.claim.delta) for each in saved if not each.purged)
        return {file.sha256 for each in manifests for file in each.files}.intersection(hashes)

    async def clear(self, manifest: Manifest, needed: Collection[str], beside: uses.Beside = ()) -> None:
        """A purge that deletes only the version's own files, and of those none that is held or `needed`."""
        await leave_witness(self.bucket)
        await Purge(self.bucket, self.copies, 0.0, self._holds, beside).only_own(manifest, needed)


def name_taken(version: str, path: str | None = None) -> WeightlineError:
    where = f" ({shown(path)} differs)" if path else ""
    return WeightlineError(
        Code.VERSION_CONFLICT,
        f"{version} is already saved with other bytes{where}, and a version never changes; "
        "publish under a new tag",
    )


def require_same_terms(version: str, saved: Terms, asked: Terms) -> None:
    for field in msgspec.structs.fields(Terms):
        if (value := getattr(saved, field.name)) != getattr(asked, field.name):
            if flag := {"only_in": "--only-in", "guests": "--allow-guest"}.get(field.name):
                setting = " ".join(f"{flag} {place}" for place in value) or f"no {flag}"
            else:
                setting = "other parts" if field.name == "parts" else f"{field.name} set to {value!r}"
            message = (
                f"{version} is already saved with {setting}, and a version's terms never change; "
                "give the same, or publish under a new tag"
            )
            raise WeightlineError(Code.VERSION_CONFLICT, message, "other_terms")


def _entry(path: str, size: int, copy: StoredCopy | None) -> FileEntry:
    if copy is None:
        raise WeightlineError(
            Code.CONFLICT, f"the origin has no file with the SHA-256 of {shown(path)}; publish uploads it"
        )
    if copy.bytes != size:
        raise WeightlineError(
            Code.BAD_REQUEST, f"the file with the SHA-256 of {shown(path)} has {copy.bytes} bytes, not {size}"
        )
    return copy.entry(path)


def _changed(file: FileEntry, problem: Gone) -> WeightlineError:
    return WeightlineError(
        Code.ORIGIN_CHANGED,
        f"{shown(file.path)} {problem} at the origin; publish the version again to repair it",
    )
