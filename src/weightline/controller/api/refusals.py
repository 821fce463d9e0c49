"""Refusals that a controller makes by itself, before the leader has seen the call."""

import time
from collections.abc import AsyncIterator, Iterator, Mapping
from contextlib import asynccontextmanager, contextmanager

from blake3 import blake3
from msgspec import msgpack

from weightline.controller.api.context import Api
from weightline.controller.leader.history import ONCE_KEY_PREFIX
from weightline.records.commands import StopStarts
from weightline.records.keys import OUT_OF_TIME
from weightline.records.reasons import OUTCOME_UNKNOWN, Code, WeightlineError
from weightline.records.starts import RefusedCall, Request
from weightline.records.views import RETRY_HEADER

_NOT_FINAL = (Code.CATALOG_UNAVAILABLE, Code.ORIGIN_UNAVAILABLE, Code.OVERLOADED)


async def use_up(api: Api, key: str, spent_on: RefusedCall | None = None) -> bool:
    """Makes the leader refuse any other command under that key. False if one has it already."""
    try:
        await api.core.submit(StopStarts(spent_on=spent_on), key)
    except WeightlineError as error:
        if error.reason.code is not Code.KEY_CONFLICT:
            raise
        return False
    return True


@asynccontextmanager
async def using_up(api: Api, key: str | None) -> AsyncIterator[None]:
    """For checks whose refusal stands whatever another copy of the call has done. It uses the key up."""
    try:
        yield
    except WeightlineError as error:
        if key is not None and error.reason.code not in _NOT_FINAL:
            await use_up(api, key)
        raise


async def refuse_if_used(api: Api, key: str | None) -> None:
    """For a step that a call takes before its command, and that a late copy of it must not take."""
    if key is not None and await api.core.catalog.read(Request, [ONCE_KEY_PREFIX + key]):
        raise WeightlineError(Code.KEY_CONFLICT, "this key was already used; choose a new key")


@contextmanager
def unsure_after_restore(api: Api, headers: Mapping[str, str]) -> Iterator[None]:
    """Surrounds a write. A restore loses its key but may keep its effect, so no refusal is sure after one."""
    since_ms = headers.get(RETRY_HEADER, "")[:12]
    first_tried_at = time.time() - (int(since_ms) / 1000 if since_ms.isdecimal() else 0)
    generation = api.core.catalog.generation
    try:
        yield
    except WeightlineError as error:
        catalog = api.core.catalog
        spans_one = (
            catalog.restored_at >= first_tried_at if since_ms else 0 < generation != catalog.generation
        )
        if error.reason.code in _NOT_FINAL or not spans_one:
            raise
        message = f"the catalog was restored during this call, so it may have had its effect ({error})"
        # A retry may well succeed. If that is refused too, further ones learn no more.
        cause = OUTCOME_UNKNOWN if since_ms else None
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, message, cause) from None


def partly_done(done: str, error: WeightlineError) -> WeightlineError:
    """For a large call whose later step failed. If its key ran out, the caller needs a new one to finish."""
    cause = OUT_OF_TIME if error.reason.cause == OUT_OF_TIME else None
    return WeightlineError(Code.CATALOG_UNAVAILABLE, f"{done}: {error}", cause)


@asynccontextmanager
async def final_under(api: Api, key: str | None, *call: object) -> AsyncIterator[None]:
    """For checks before a command. If one refuses the call, no late copy of it can pass them and land.

    If another copy has reached the leader first, the refusal is dropped, and the command gets its outcome.
    `call` tells this call from any other, so that a repeat gets the same refusal.
    """
    digest = blake3(msgpack.encode(call)).hexdigest(16)
    earlier = await api.core.catalog.read(Request, [ONCE_KEY_PREFIX + key]) if key is not None else {}
    for request in earlier.values():
        if request.spent_on and request.spent_on.call == digest:
            raise WeightlineError.of(request.spent_on.reason)
    try:
        yield
    except WeightlineError as error:
        if (
            key is None
            or error.reason.code in _NOT_FINAL
            or await use_up(api, key, RefusedCall(digest, error.reason))
        ):
            raise
