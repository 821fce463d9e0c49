"""Getting the files of one version that this machine lacks."""

import asyncio
import errno
import logging
import random
import threading
import time
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

from weightline.records.manifests import Manifest
from weightline.records.plans import FetchDetail, FetchPlan, Peer, Route
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.reports import CopyWork, Phase
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.feed import Feed
from weightline.transfer.files import Handle
from weightline.transfer.station import Station
from weightline.transfer.wire import Note

log = logging.getLogger(__name__)

PLAN_WAIT_S = (3.0, 6.0)
"""With no plan: longer than a failover, and spread so that the origin sees no spike."""
REASON_AFTER_S = 2.0
ACTIVE_S = 1.0
_CHECKING = Note(reason=Reason(Code.STALLED, "its source is checking the bytes that it already has"))


class Fetch:
    """Use it from the event loop. The bytes move in threads."""

    def __init__(
        self, station: Station, others: set["Fetch"], manifest: Manifest, targets: Mapping[str, Path]
    ) -> None:
        self._station = station
        self._others = others
        self._version = manifest.version
        self._total_bytes = manifest.bytes
        self._rank = 0
        self._plan = FetchPlan((Route(origin_after_s=random.uniform(*PLAN_WAIT_S)),))
        self._copy = ArrivingCopy(manifest, targets, station.shelf, self._explain)
        self._stop = threading.Event()
        self._feeds: list[Feed] = []
        self._feeds += [
            Feed(station, self._copy, stripe, self._plan.routes[0], self._stop, self._outranked, self._feeds)
            for stripe in range(self._copy.stripes.count)
        ]
        self._ended = asyncio.Event()
        self._failure: WeightlineError | None = None

    def start(self, handles: Mapping[str, Handle]) -> None:
        for digest, handle in handles.items():
            self._copy.files[digest].handle = handle
        self._others.add(self)
        self._station.shelf.arriving.update(self._copy.files)
        self._working = asyncio.create_task(self._work())

    def update(self, plan: FetchPlan | None, urgent: bool) -> None:
        """With no plan, the last one stays."""
        if plan is not None and plan != self._plan:
            self._plan = plan
            routes = plan.routes or (Route(),)
            for stripe, feed in enumerate(self._feeds):
                feed.steer(routes[stripe % len(routes)])
        self._rank = 2 if urgent else int(self._plan.awaited)
        for feed in self._feeds:
            feed.awaited = self._rank > 0

    def work(self) -> CopyWork:
        now = time.monotonic()
        if (checked := self._copy.checked_bytes) is not None:
            return CopyWork(self._version, Phase.VERIFYING, checked, self._total_bytes)
        stripes = tuple(feed.state(now) for feed in self._feeds)
        reading = filter(None, (feed.reading for feed in self._feeds))
        sources = tuple(sorted({each.name if isinstance(each, Peer) else each for each in reading}))
        stalled = now > self._copy.advanced_at + REASON_AFTER_S and not self._copy.complete
        return CopyWork(
            self._version,
            Phase.FETCHING,
            self._total_bytes - sum(stripe.lacking_bytes for stripe in stripes),
            self._total_bytes,
            float(sum(stripe.bytes_per_s for stripe in stripes)),
            self._stall_reason(sources) if stalled else None,
            FetchDetail(sources, stripes),
        )

    async def wait(self) -> dict[str, bytes]:
        """The chunk list of each target, once every byte is hashed and written."""
        await self._ended.wait()
        if self._failure:
            raise self._failure
        return {digest: file.chunk_list or b"" for digest, file in self._copy.files.items()}

    async def close(self) -> None:
        """Stops fetching and serving the targets. Nothing writes to them once it has returned."""
        self._end(WeightlineError(Code.STALLED, f"the fetch of {self._version} was cancelled"))
        arriving = self._station.shelf.arriving
        for digest, file in self._copy.files.items():
            if arriving.get(digest) is file:
                del arriving[digest]
                self._station.shelf.recall(digest)
        await asyncio.shield(self._working)
        for file in self._copy.files.values():
            file.handle = None
        self._others.discard(self)

    def found_damage(self, digest: str) -> None:
        if file := self._copy.files.get(digest):
            message = f"{file.entry.path} did not read back as it was written; check this machine's disk"
            self._end(WeightlineError(Code.DISK_ERROR, message))

    async def _work(self) -> None:
        await self._take_turn(partial(self._copy.prepare, self._stop))
        await asyncio.gather(*map(self._run_feed, self._feeds))

    async def _run_feed(self, feed: Feed) -> None:
        while not self._stop.is_set():
            await self._take_turn(feed.take_turn)

    async def _take_turn(self, work: Callable[[], None]) -> None:
        failure = None
        try:
            await self._station.turns.take(work, self._stop)
        except WeightlineError as error:
            failure = error
        except OSError as error:
            code = Code.NO_DISK_SPACE if error.errno in (errno.ENOSPC, errno.EDQUOT) else Code.DISK_ERROR
            failure = WeightlineError(code, f"cannot write {self._version} to this machine's disk: {error}")
        except Exception as error:
            log.exception("the fetch of %s broke", self._version)
            failure = WeightlineError(Code.STALLED, f"the fetch of {self._version} broke: {error}")
        if failure or self._copy.complete:
            self._end(failure)

    def _end(self, failure: WeightlineError | None) -> None:
        if not self._ended.is_set():
            self._failure = failure
            self._ended.set()
            self._stop.set()
            for feed in self._feeds:
                feed.interrupt()

    def _outranked(self) -> bool:
        """Whether a more pressing fetch is using the link."""
        if self._rank == 2:
            return False
        since = time.monotonic() - ACTIVE_S
        return any(
            other._rank > self._rank and other._copy.advanced_at > since and not other._stop.is_set()
            for other in tuple(self._others)
        )

    def _explain(self, stripe: int) -> Note:
        return self._feeds[stripe].explain() if self._copy.checked_bytes is None else _CHECKING

    def _stall_reason(self, sources: tuple[str, ...]) -> Reason:
        if reasons := [feed.reason for feed in self._feeds if feed.reason]:
            return min(reasons, key=lambda reason: reason.code == Code.STALLED)
        message = f"waiting for bytes from {', '.join(sources)}" if sources else "waiting for a source"
        if faults := [feed.last_fault for feed in self._feeds if feed.last_fault]:
            message += f" (gave up on {faults[0]})"
        return Reason(Code.ORIGIN_UNAVAILABLE if sources == ("origin",) else Code.STALLED, message)
