"""Gives each machine and publisher a token of its own for the own origin, and revokes it with its holder."""

import asyncio
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from itertools import islice
from time import monotonic
from typing import NamedTuple

from blake3 import blake3

from weightline.common.config import OriginAccess
from weightline.common.waiting import within
from weightline.net.pki.tokens import tokens_in
from weightline.origin.bucket import FEW_KEYS, Bucket
from weightline.origin.every_store import ask_each
from weightline.origin.listing import exists
from weightline.origin.machine_tokens import REVOKED, machine_token, revocation_key
from weightline.origin.passes import holder_of, pass_for
from weightline.origin.store import Origin
from weightline.origin.stores import Stores
from weightline.origin.tasks import in_parallel
from weightline.policy.sites.membership import own_site
from weightline.policy.sites.quorum import seats_apart
from weightline.policy.state import Transition
from weightline.records.joining import DAY_S
from weightline.records.machines import Enrolment
from weightline.records.mirrors import FIRST_NAME, SECOND_FOLDER, Mirror
from weightline.records.reasons import Code, WeightlineError
from weightline.records.sites import Site
from weightline.records.teams import NamedToken

RETRY_S = 1.0
IDLE_S = 10.0
COMPARE_EVERY_S = 60.0
"""The origin's folder may have been put back from a backup that lacks a revocation. Then it lacks one of
the latest or the mark of the last comparison, so the whole lists are compared only daily."""


class _Told(NamedTuple):
    revoked: set[str]
    mark: str
    """Written after a whole list, and named for it, since nothing says which of its entries came last."""
    latest: set[str]
    compared_at: float


class OriginTokens:
    """Every controller has one. It does nothing for object storage, which has credentials of its own."""

    def __init__(
        self,
        agents_access: OriginAccess | None,
        stores: Stores,
        lapsed: Callable[[], frozenset[str]] = frozenset,
    ) -> None:
        self._access = agents_access
        self._stores = stores
        self.lapsed = lapsed
        """A token never expires, so the origin must still refuse those that the catalog has dropped."""
        self._revoked: set[str] = set()
        self._told: dict[str, _Told] = {}
        """By each store's address."""
        self._former: set[Origin] = set()
        self._changed = asyncio.Event()
        self._problem, self._is_behind = "", False

    def token_for(self, credential: str) -> str | None:
        if self._access is None or self._access.token_file is None:
            return None
        return machine_token(_standing_token(self._access.token_file), credential)

    def pass_for(self, holder: str, expires_at: float | None, now: float) -> str | None:
        path = self._stores.origin.bucket.access.token_file
        return pass_for(holder, expires_at, _standing_token(path), now) if path else None

    def tell_too(self, former: Collection[Origin]) -> None:
        """The stores that were mirrors. One may not be closed, since it is shared or of release 0.9.0."""
        if self._former != (stores := set(former)):
            self._former = stores
            self._changed.set()

    def catalog_changed(self, transitions: list[Transition], sites: Mapping[str, Site] = {}) -> None:
        is_own = self._access and self._access.token_file
        for _, record in transitions:
            if is_own and isinstance(record, Enrolment) and not self._revoked.issuperset(record.revoked):
                self._revoked.update(record.revoked)
                self._changed.set()
                self._is_behind = True
            elif isinstance(record, NamedToken) and record.revoked and record.role in ("publish", "admin"):
                self._revoked.update(_holders_to_revoke(record, sites))
                self._changed.set()
                self._is_behind = True
            elif isinstance(record, Mirror):
                self._changed.set()

    def notices(self) -> list[str]:
        notices = []
        for access in (self._access, self._stores.origin.bucket.access):
            try:
                if access and access.token_file:
                    _standing_token(access.token_file)
            except WeightlineError as error:
                notices.append(str(error))
        if self._problem and self._is_behind:
            notices.append(
                f"forgotten machines may still read the origin until it is told, as may revoked publishers: "
                f"{self._problem}"
            )
        return notices

    async def run(self) -> None:
        while self._access and self._access.token_file:
            with suppress(TimeoutError):
                await within(self._changed.wait(), RETRY_S if self._problem else COMPARE_EVERY_S)
            self._changed.clear()
            try:
                await self._tell_origin()
                self._problem = ""
            except Exception as error:  # Nothing that the origin answers may stop the controller.
                self._problem = str(error) or repr(error)

    async def _tell_origin(self) -> None:
        self._revoked = self._revoked - self.lapsed()
        if (revoked := set(self._revoked)) or self.lapsed():
            stores = [self._stores.origin, *(e for e in self._stores.mirrors if e.bucket.access.token_file)]
            (_, failures), _ = await asyncio.gather(
                ask_each(stores, lambda store: self._tell(store.bucket, revoked)),
                ask_each(
                    [*self._idle_folder(stores), *self._former],
                    lambda store: self._tell(store.bucket, revoked),
                    IDLE_S,
                ),
            )
            if failures:
                raise next(iter(failures.values()))
            self._is_behind = self._changed.is_set()

    def _idle_folder(self, in_use: list[Origin]) -> list[Origin]:
        """The origin may still serve a second folder that was a mirror. With none, it answers 404."""
        url = in_use[0].bucket.access.url.rstrip("/").removesuffix(SECOND_FOLDER) + SECOND_FOLDER
        is_idle = in_use[0].bucket.access.token_file and all(each.bucket.access.url != url for each in in_use)
        return [self._stores.open(Mirror(FIRST_NAME, url))] if is_idle else []

    async def _tell(self, bucket: Bucket, revoked: set[str]) -> None:
        told = self._told.get(url := bucket.access.url)
        is_recent = told and told.mark and monotonic() < told.compared_at + DAY_S
        if told and is_recent and all([await exists(bucket, key) for key in (told.mark, *told.latest)]):
            new = set(map(revocation_key, revoked - told.revoked))
            await in_parallel(lambda key: bucket.put(key, b""), new)
            self._told[url] = told._replace(revoked=revoked, latest={*islice(new, FEW_KEYS)} or told.latest)
            return
        keys, there = set(map(revocation_key, revoked | self.lapsed())), await bucket.sizes(REVOKED)
        await in_parallel(lambda key: bucket.put(key, b""), keys - there.keys())
        digest = blake3("".join(sorted(keys)).encode()).hexdigest(16)
        mark = revocation_key(digest) if len(keys) > FEW_KEYS else ""
        if mark and mark not in there:
            await bucket.put(mark, b"")
        self._told[url] = _Told(revoked, mark, set(), monotonic())


def _holders_to_revoke(token: NamedToken, sites: Mapping[str, Site]) -> list[str]:
    """What a removed site revokes of the fleet's tokens stays valid in the fleet."""
    own, seats = own_site(sites), seats_apart(sites)
    is_only_here = token.revocations and all(each.scope in seats for each in token.revocations)
    is_spared = own and own.removed and is_only_here and token.scope not in seats
    return [holder_of(token.name, seat) for seat in (seats if is_spared else ["", *seats])]


def token_mark(store: Origin) -> str:
    """Changes with the write token that would be sent to that store. Empty if there is none."""
    with suppress(WeightlineError):
        if path := store.bucket.access.token_file:
            return blake3(_standing_token(path).encode()).hexdigest(4)
    return ""


def _standing_token(path: str) -> str:
    try:
        if tokens := tokens_in(path):
            return tokens[0]
    except OSError as error:
        raise WeightlineError(Code.BAD_CONFIG, f"cannot read {path}: {error.strerror}") from None
    message = f"{path} holds no token, which is a line of one word of 16 or more characters"
    raise WeightlineError(Code.BAD_CONFIG, message)
