"""The stores in use: which is the origin, and which are its mirrors.

A store's object stands for one store in one role, and so does all that it has learnt. A promotion makes a
new object for the origin, and those that it replaces refuse writes.
"""

import asyncio
import json
import logging
import os
from collections.abc import AsyncGenerator, Callable, Container, Iterable
from contextlib import suppress
from copy import copy as shallow_copy
from typing import NoReturn, Self, TypeVar

from msgspec.structs import replace

from weightline.common.chunks import Buffer
from weightline.common.config import OriginAccess
from weightline.common.waiting import within
from weightline.net.network import Network
from weightline.origin.errors import Gone
from weightline.origin.layout import Claim
from weightline.origin.marks import Follower, marks_in
from weightline.origin.providers import PROMOTED_FROM, Provider
from weightline.origin.reading import Reader
from weightline.origin.store import Origin
from weightline.origin.tasks import drop
from weightline.records.manifests import FileEntry
from weightline.records.mirrors import Mirror, in_use, latest_promotion
from weightline.records.reasons import NOT_ALLOWED_HERE, Code, WeightlineError
from weightline.records.rulings import Taken

KEYS_VARIABLE = "WEIGHTLINE_MIRROR_KEYS"
ANSWER_S = 2.0

Store = TypeVar("Store", bound=Origin)

log = logging.getLogger(__name__)


class MirrorStore(Origin):
    def __init__(
        self, record: Mirror, access: OriginAccess, network: Network | None, token: str | None
    ) -> None:
        super().__init__(access, network, token=token)
        self.record, self.id, self.hashed_as = record, record.id, record.id
        self.is_away = False
        """As its user last saw it, who then does not wait for it."""


class Stores:
    """All that a read gives is checked by the caller, as the origin's bytes are."""

    def __init__(self, configured: Origin) -> None:
        self.origin = configured
        """Take it anew for each piece of work, and keep to it within one."""
        self.promoted: Mirror | None = None
        """The mirror that has taken the place of the origin of the configuration."""
        self.on_lost: Callable[[str], object] = lambda _: None
        """Hears the SHA-256 of a file that the origin lacks, or that any store has wrong."""
        self.check_writable: Callable[[], None] = lambda: None
        """Raises to forbid a write to any store."""
        self.follower: Callable[[], Follower] = Follower
        self._were_origins: set[str] = set()
        self._configured = self._guarded(configured).bucket.access
        self._mirrors: list[MirrorStore] = []
        self._first = ""
        self._reader = Reader(configured, lambda sha256: self.on_lost(sha256))

    @property
    def mirrors(self) -> list[MirrorStore]:
        return self._mirrors

    @property
    def every(self) -> list[Origin]:
        return [self.origin, *self._mirrors]

    @property
    def epoch(self) -> int:
        return self.promoted.epoch if self.promoted else 0

    def require_place_for(self, only_in: tuple[str, ...]) -> None:
        """A promoted mirror keeps its region. Without one it takes every version, as any origin does."""
        if (mirror := self.promoted) and mirror.places and not mirror.admits(only_in):
            message = (
                f"the origin is the promoted mirror {mirror.name}, which lies in {mirror.places[0]}, "
                f"so it may not hold a version that is only for {', '.join(only_in)}"
            )
            raise WeightlineError(Code.FORBIDDEN, message, NOT_ALLOWED_HERE)

    def follow(self, records: Iterable[Mirror], first: str = "") -> None:
        """`first` names the mirror to try before the origin."""
        self.follow_promotion(records := list(records))
        known = {each.id: each for each in self._mirrors}
        mirrors = []
        for record in in_use(each for each in records if not (self.promoted and each.id == self.promoted.id)):
            mirrors.append(mirror := known.get(record.id) or self.open(record))
            mirror.record = record
        self._mirrors, self._first = mirrors, first
        self._reader.use(self.origin, [*(each for each in mirrors if each.record.name == first), *self.every])

    def follow_promotion(self, records: Iterable[Mirror]) -> None:
        """It never goes back, since a catalog may be restored from before one."""
        known = [each for each in (self.promoted, *records) if each and each.epoch]
        self._were_origins.update(each.id for each in known)
        before, self.promoted = self.promoted, latest_promotion(known)
        if self.promoted is None or (before and before.id == self.promoted.id):
            return
        for replaced in (self.origin, *(each for each in self._mirrors if each.id == self.promoted.id)):
            replaced.bucket.check_writable = refuse_after_promotion
        self.origin = self.open_as_origin(self.promoted)
        self.follow([each.record for each in self._mirrors], self._first)

    def open_as_origin(self, record: Mirror) -> Origin:
        own = self.origin.bucket
        origin = Origin(self._access_as_origin(record), own.network, token=own.given_token)
        origin.hashed_as = record.id
        return self._guarded(origin)

    def _access_as_origin(self, record: Mirror) -> OriginAccess:
        """The configuration counts once it names that store. Before, it would lead back to the old origin."""
        configured, recorded = self._configured, self._access_to(record)
        if configured.options.get(PROMOTED_FROM) == record.name or _address(configured) == _address(recorded):
            return replace(configured, options=_keys_for(record.name) | configured.options)
        return replace(recorded, token_file=configured.token_file)

    def _access_to(self, record: Mirror) -> OriginAccess:
        """Weightline's own stores all take the origin's tokens and authority."""
        is_own = record.url.startswith(("http:", "https:"))
        return OriginAccess(
            url=record.url,
            options=record.options | _keys_for(record.name),
            token_file=self._configured.token_file if is_own else None,
            ca_file=self._configured.ca_file,
        )

    def _guarded(self, store: Store) -> Store:
        store.bucket.check_writable = lambda: self.check_writable()
        return store

    async def find_promotion(self, records: Iterable[Mirror]) -> list[str]:
        """Follows the marks in these mirrors, and names those that are silent, and so may have one."""
        self.follow_promotion(records := list(records))
        found, silent = await self.marked_among(records, self.follower)
        # Release 0.9.0 could leave a mark for a promotion that had failed, so one with no vote wins no tie.
        self.follow_promotion([each for each in found if each.vote or each.epoch > self.epoch])
        return silent

    async def marked_among(
        self, records: Iterable[Mirror], follower: Callable[[], Follower]
    ) -> tuple[list[Mirror], list[str]]:
        """The promotions that these mirrors show, and the names of those that do not answer soon."""

        async def look(record: Mirror) -> str:
            store = self._store_of(record)
            with suppress(Gone, WeightlineError, TimeoutError):
                if not store.is_away:
                    if marks := await within(marks_in(store.bucket), ANSWER_S):
                        found.extend(follower().promotions_of(record, marks))
                    return ""
            return record.name

        found: list[Mirror] = []
        return found, [*filter(None, await asyncio.gather(*map(look, in_use(records))))]

    async def require_mere_mirror(self, store: MirrorStore) -> None:
        """Before a deletion there. A store that was this fleet's origin, or its replica, has old marks."""
        for mark in await marks_in(store.bucket, surely=True):
            if mark.mirror not in self._were_origins:
                whose = f"cluster {mark.cluster}" if mark.cluster else "a cluster"
                message = (
                    f"{whose} has made mirror {store.record.name} its origin, so nothing is deleted there; "
                    "unless that is a site of this fleet, add another mirror, and remove this one"
                )
                raise WeightlineError(Code.CONFLICT, message)

    def with_those_of(self, records: Iterable[Mirror], but: Container[str]) -> list[Origin]:
        """The origin, and then the mirrors of these records, which it may not follow yet."""
        others = (each for each in in_use(records) if each.name not in but)
        return [
            self.origin,
            *(self._store_of(e) for e in others if not (self.promoted and e.id == self.promoted.id)),
        ]

    def _store_of(self, record: Mirror) -> MirrorStore:
        return next((each for each in self._mirrors if each.id == record.id), None) or self.open(record)

    def open(self, record: Mirror) -> MirrorStore:
        own = self.origin.bucket
        return self._guarded(MirrorStore(record, self._access_to(record), own.network, own.given_token))

    def with_mirrors(self, records: Iterable[Mirror]) -> Self:
        """The same origin and connections, for one of several callers that have mirrors of their own."""
        self.follow_promotion(records := list(records))
        twin = shallow_copy(self)
        twin._mirrors, twin._reader = [], Reader(self.origin, self.on_lost)
        twin.follow(records)
        return twin

    async def settled_claim(self, name: str, taken: Taken) -> tuple[Claim | None, bool]:
        """From any store, since the sites' votes show the right one. With whether it is purged there."""

        async def claim_in(store: Origin) -> tuple[Claim | None, bool]:
            with suppress(WeightlineError):
                return await store.claim_of(name), await store.is_purged(name)
            return None, False

        asking = [] if taken.tentative else [asyncio.create_task(claim_in(each)) for each in self.every]
        try:
            for answer in asyncio.as_completed(asking):
                claim, is_purged = await answer
                if claim and claim.taken.agrees_with(taken):
                    return claim, is_purged
        finally:
            drop(*asking)
        return None, False

    def read(
        self,
        file: FileEntry,
        offset: int,
        length: int,
        at_once: bool = False,
        on_head: Callable[[], object] = lambda: None,
    ) -> AsyncGenerator[Buffer]:
        return self._reader.read(file, offset, length, at_once, on_head)

    async def chunk_list(self, file: FileEntry) -> bytes:
        return await self._reader.chunk_list(file)

    def doubt(self, file: FileEntry, chunk: int) -> None:
        """For a chunk that came wrong. Its next read is right, or raises. Any thread may call it."""
        self._reader.doubt(file, chunk)

    def forget_copies(self) -> None:
        for store in self.every:
            store.forget_copies()


def refuse_after_promotion() -> NoReturn:
    message = "a mirror has just been made the origin; try again"
    raise WeightlineError(Code.ORIGIN_UNAVAILABLE, message, "promotion_unfinished")


def _address(access: OriginAccess) -> tuple[str, dict[str, str]]:
    """Two providers, or two accounts, may each have a bucket of one name."""
    return access.url.rstrip("/"), Provider(access.url.partition(":")[0], access.options).whereabouts


def _keys_for(name: str) -> dict[str, str]:
    """The provider's own variables hold only one set of credentials, which the origin may need."""
    try:
        return {
            str(k): str(v) for k, v in json.loads(os.environ.get(KEYS_VARIABLE) or "{}").get(name, {}).items()
        }
    except (ValueError, AttributeError):
        log.error('%s is ignored; write it as {"NAME": {"access_key_id": "..."}}', KEYS_VARIABLE)
        return {}
