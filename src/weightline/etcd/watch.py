"""Following etcd's revisions without a gap."""

import asyncio
from collections.abc import AsyncGenerator
from itertools import groupby
from typing import Any

import grpc
from aetcd import rpc

from weightline.etcd import codec
from weightline.etcd.client import Etcd, UnavailableError, being_cancelled

_TURN_S = 0.5


class CompactedError(UnavailableError):
    def __init__(self, revision: int) -> None:
        super().__init__(f"the history before revision {revision} is no longer kept")
        self.revision = revision


class GapError(UnavailableError):
    def __init__(self, after: int, revision: int) -> None:
        super().__init__(f"the watch went from revision {after} to {revision}")
        self.gap = after, revision


def _by_revision(events: list[Any]) -> list[tuple[int, list[Any]]]:
    if events and (revision := events[0].kv.mod_revision) == events[-1].kv.mod_revision:
        return [(revision, events)]
    return [(revision, list(some)) for revision, some in groupby(events, lambda event: event.kv.mod_revision)]


async def watch(
    etcd: Etcd, after: int, patience_s: float = 3.0, fragment: bool = True
) -> AsyncGenerator[tuple[int, list[Any]], None]:
    """Every revision after `after`, in order, with its events. Raises rather than skip one.

    All keys are watched and every revision changes one, so any gap is etcd's mistake.
    """
    if etcd.closed:
        raise UnavailableError("this controller's replica has stopped")
    start, end = codec.ALL_KEYS
    stream = etcd.watch.Watch()
    reading: asyncio.Future[Any] | None = None
    unfinished: list[Any] = []
    try:
        # Without fragments, a watch that is behind gets 1,000 revisions in one reply, however large.
        create = rpc.WatchCreateRequest(key=start, range_end=end, start_revision=after + 1, fragment=fragment)
        await stream.write(rpc.WatchRequest(create_request=create))
        while True:
            reading = asyncio.ensure_future(stream.read())
            # Counted in turns, since a pause of this process says nothing about the watch.
            turns_behind = 0
            while not reading.done():
                if (turns_behind := turns_behind + (etcd.revision > after)) > patience_s / _TURN_S:
                    raise UnavailableError(f"the watch is stuck at revision {after}")
                await asyncio.wait([reading], timeout=_TURN_S * etcd.stretch)
            reply = reading.result()
            if reply and reply.compact_revision:
                raise CompactedError(reply.compact_revision)
            if not reply or reply.canceled:
                raise UnavailableError(f"the watch ended at revision {after}")
            groups = _by_revision([*unfinished, *reply.events])
            unfinished = groups.pop()[1] if reply.fragment else []
            for revision, events in groups:
                if revision != after + 1:
                    raise GapError(after, revision)
                after = revision
                yield revision, events
                await asyncio.sleep(0)
    except (grpc.aio.AioRpcError, asyncio.InvalidStateError, asyncio.CancelledError):
        if being_cancelled():
            raise asyncio.CancelledError from None
        raise UnavailableError("the watch broke") from None
    finally:
        stream.cancel()
        if reading:
            reading.cancel()
