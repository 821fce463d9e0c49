"""Getting the files of one version that this machine lacks."""

import asyncio
import errno
import logging
import math
import random
import threading
import time
from collections.abc import Awaitable, Mapping
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from weightline.records.manifests import Manifest
from weightline.records.plans import ORIGIN_BUSY, FetchDetail, FetchPlan, Peer, Route, UnreachablePeer
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.reports import CopyWork, Phase
from weightline.transfer.context import TransferContext
from weightline.transfer.copy import ArrivingCopy
from weightline.transfer.descriptors import RETRY_S, is_shortage
from weightline.transfer.dialing import prefetch
from weightline.transfer.files import ArrivingFile, Handle, StoredFile
from weightline.transfer.rebuild import Rebuild
from weightline.transfer.routing import ORIGIN
from weightline.transfer.stripe_events import Observed
from weightline.transfer.stripe_fetcher import StripeFetcher
from weightline.transfer.stripes import Allowance
from weightline.transfer.wire import Keepalive
from weightline.transfer.write_back import WriteBack

log = logging.getLogger(__name__)

PLAN_WAIT_S = (3.0, 6.0)
"""The range of times that a fetch waits for a plan before it reads the origin.

It is longer than a failover, and spread so that the origin sees no spike.
"""
LATE_PLAN_S = 12.0
"""For this long, that time stands still while there is a leader. A busy one is late for a whole burst."""
REASON_AFTER_S = 2.0
SPENT_S = 1.0
"""A head start is reported as spent so long after its first stripe has stopped, whatever the others do.

Moving those that it feeds costs about as much.
"""
ACTIVE_S = 1.0
OBSERVED_FOR_S = 0.03
LAGGING_S = 0.5
MAX_UNREACHABLE = 8
"""The most unreachable peers that a fetch reports, which keeps a report small."""
_SLOW_DISK = Reason(Code.STALLED, "waiting for this machine's disk to take what has arrived", "slow_disk")
_SLOW_REBUILD = Reason(Code.STALLED, "waiting for this machine's disk while it rebuilds", "slow_disk")
_OUT_OF_ROOM = Reason(Code.STALLED, "it has filled the free space, and the rest of its room is being made")
_ARRIVING = Reason(Code.STALLED, "waiting for its next whole chunk from the origin, which is answering")
_YIELDING = Reason(Code.STALLED, "a fetch that a start waits for has the link")
_CHECKING = Keepalive(
    reason=Reason(Code.STALLED, "its source is checking the bytes that it already has"), slow=True
)


class Fetch:
    """One version's fetch: its stripes and its write-back. Use it from the event loop."""

    def __init__(
        self,
        context: TransferContext,
        others: set["Fetch"],
        manifest: Manifest,
        targets: Mapping[str, Path],
        rebuild: Rebuild | None = None,
        allowance: Allowance | None = None,
    ) -> None:
        self.needs_source = False
        """Whether anything was left for a peer or the origin to send."""
        self._rebuild = rebuild
        """Until it has ended, no source is asked for anything."""
        self._context = context
        self._others = others
        self._manifest = manifest
        self._version = manifest.version
        self._total_bytes = manifest.bytes
        self._rank = 0
        self._allowance = allowance
        self._plan = FetchPlan((Route(origin_after_s=random.uniform(*PLAN_WAIT_S)),))
        self._has_plan = False
        self._write_back = WriteBack(context.write_back_threads)
        self._copy = ArrivingCopy(
            manifest, targets, context.served, self._write_back, self._explain, allowance
        )
        self._wanted_bytes = sum(file.entry.bytes for file in self._copy.files.values())
        self._fetchers: list[StripeFetcher] = []
        self._observed = 0.0, Observed()
        self._stop_fetchers = threading.Event()
        self._stop = threading.Event()
        self._ended = asyncio.Event()
        self._failure: WeightlineError | None = None

    def start(self, handles: Mapping[str, Handle]) -> None:
        for digest, handle in handles.items():
            self._copy.files[digest].handle = handle
        self._others.add(self)
        self._make_fetchers()
        for file in self._copy.files.values():
            self._context.served.add_arriving(file)
        self._working = asyncio.create_task(self._work())

    def update(self, plan: FetchPlan | None, urgent: bool) -> None:
        """Takes a new plan and priority. If `plan` is None, the last one stays."""
        self._has_plan |= plan is not None
        if plan is not None and plan != self._plan:
            self._plan = plan
            # A look-up can take 5 s, which should not add to the time that a source's death costs.
            for address in {peer.address for route in plan.routes for peer in route.peers[1:2]}:
                prefetch(address)
            if plan.stripes_for(self._total_bytes) != len(self._fetchers):
                self._halt_fetchers()
            for stripe, fetcher in enumerate(self._fetchers):
                fetcher.steer(plan.route(stripe))
        self._rank = 2 if urgent else int(self._plan.awaited)
        for fetcher in self._fetchers:
            fetcher.set_awaited(self._rank > 0)

    @property
    def files(self) -> Mapping[str, ArrivingFile]:
        return self._copy.files

    def work(self) -> CopyWork:
        now = time.monotonic()
        if (checked := self._copy.checked_bytes) is not None:
            return CopyWork(self._version, Phase.VERIFYING, checked, self._total_bytes)
        done_bytes = self._total_bytes - sum(self._copy.stripes.lacking_bytes)
        if rebuild := self._rebuild:
            rate = float(round(rebuild.rebuilt_bytes / max(now - rebuild.began_at, 1e-3)))
            reason = _SLOW_REBUILD if now > self._copy.advanced_at + REASON_AFTER_S else None
            return CopyWork(self._version, Phase.FETCHING, done_bytes, self._total_bytes, rate, reason)
        machines = [fetcher.machine for fetcher in self._fetchers]
        reading = filter(None, (machine.reading for machine in machines))
        sources = tuple(sorted({each.name if isinstance(each, Peer) else each for each in reading}))
        failures = (item for each in machines for item in each.router.unreachable.items())
        unreachable = tuple(
            UnreachablePeer(peer.name, peer.address, problem, math.ceil(now - at))
            for peer, (at, problem) in dict(sorted(failures, key=lambda item: item[1])).items()
        )
        bytes_per_s = sum(machine.meter.read(now).plain_bytes_per_s for machine in machines)
        return CopyWork(
            self._version,
            Phase.FETCHING,
            done_bytes,
            self._total_bytes,
            float(round(bytes_per_s)),
            self._stall_reason(sources, now),
            FetchDetail(
                sources,
                tuple(machine.state(now) for machine in machines),
                unreachable[:MAX_UNREACHABLE],
                self._lagging_disk_bytes_per_s(now),
            ),
        )

    @property
    def found_bytes(self) -> int:
        return sum(self._copy.found)

    def sources(self) -> list[tuple[int, str, int, float, float]]:
        """For the log: each stripe's sources, their chunks, and how long ago the first and the last came."""
        now = time.monotonic()
        return [
            (stripe, name, chunks, round(now - first_at, 2), round(now - last_at, 2))
            for stripe, fetcher in enumerate(self._fetchers)
            for name, (chunks, first_at, last_at) in tuple(fetcher.machine.arrivals.items())
        ]

    def backlog(self) -> tuple[int, float]:
        """The bytes that have arrived but are not on the disk yet, and the disk's rate, or 0 if unknown."""
        arrived = self._wanted_bytes - sum(self._copy.stripes.lacking_bytes)
        return max(arrived - self._write_back.written_bytes, 0), self._write_back.bytes_per_s

    async def wait(self) -> dict[str, bytes]:
        """Each target's chunk list, once every byte is hashed and in the page cache.

        The write-back has then stopped, and the caller flushes the rest. Raises WeightlineError, whose
        `__cause__` is the OSError if this machine's disk failed.
        """
        await self._ended.wait()
        if self._failure:
            raise self._failure
        return {digest: file.chunk_list or b"" for digest, file in self._copy.files.items()}

    async def close(self) -> None:
        """Stops fetching and serving the targets. Nothing writes to them once it has returned."""
        self._end(WeightlineError(Code.STALLED, f"the fetch of {self._version} was cancelled"))
        for file in self._copy.files.values():
            self._context.served.remove_arriving(file)
        await asyncio.shield(self._working)
        for file in self._copy.files.values():
            file.handle = None
        self._others.discard(self)

    def found_damage(self, file: StoredFile) -> None:
        if self._copy.files.get(file.entry.digest) is file:
            message = f"{file.entry.path} did not read back as it was written; check this machine's disk"
            self._end(WeightlineError(Code.DISK_ERROR, message))

    async def _work(self) -> None:
        writing = asyncio.create_task(self._ending_on_failure(self._write_back.run()))
        await self._ending_on_failure(self._prepare())
        if self._rebuild:
            rebuilding = partial(self._rebuild.run, self._copy, self._manifest, self._stop)
            await self._ending_on_failure(self._context.pool.run(rebuilding, self._stop))
            # Their patience with a missing plan counts from now.
            self._rebuild = None
            self._halt_fetchers()
        self.needs_source = not self._copy.complete
        patience = asyncio.create_task(self._bear_with_leader())
        while not (self._stop.is_set() or self._copy.complete):
            if self._stop_fetchers.is_set():
                self._make_fetchers()
            await asyncio.gather(*(self._ending_on_failure(self._run(each)) for each in self._fetchers))
        patience.cancel()
        self._write_back.stop()
        await writing
        self._end(None)

    async def _bear_with_leader(self) -> None:
        until = time.monotonic() + LATE_PLAN_S
        while not self._has_plan and time.monotonic() < until:
            for fetcher in self._fetchers if self._context.has_leader() else ():
                # The wait of a route with no peers counts from when it is given.
                fetcher.steer(self._plan.route(0))
            await asyncio.sleep(PLAN_WAIT_S[0] / 6)

    async def _prepare(self) -> None:
        sizes = [file.entry.bytes for file in self._copy.files.values()]
        while True:
            try:
                preparing = partial(self._copy.prepare, self._stop)
                return await self._context.pool.run(preparing, self._stop, sizes)
            except OSError as error:
                if not is_shortage(error):
                    raise
            await asyncio.sleep(RETRY_S)

    async def _run(self, fetcher: StripeFetcher) -> None:
        while not (self._stop_fetchers.is_set() or self._copy.complete):
            await self._context.pool.run(fetcher.take_turn, self._stop_fetchers)
        self._halt_fetchers()

    def _make_fetchers(self) -> None:
        """Cuts what is lacking into as many stripes as the plan has. No earlier fetcher may be running."""
        self._copy.cut(self._plan.stripes_for(self._total_bytes))
        self._stop_fetchers = stop = threading.Event()
        self._fetchers = [
            StripeFetcher(self._context, self._copy, stripe, self._plan.route(stripe), stop, self._observe)
            for stripe in range(self._copy.stripes.count)
        ]
        for fetcher in self._fetchers:
            fetcher.set_awaited(self._rank > 0)

    def _halt_fetchers(self) -> None:
        if not self._stop_fetchers.is_set():
            self._stop_fetchers.set()
            for fetcher in self._fetchers:
                fetcher.interrupt()

    async def _ending_on_failure(self, work: Awaitable[None]) -> None:
        try:
            await work
        except WeightlineError as error:
            self._end(error)
        except OSError as error:
            code = Code.NO_DISK_SPACE if error.errno in (errno.ENOSPC, errno.EDQUOT) else Code.DISK_ERROR
            failure = WeightlineError(code, f"cannot write {self._version} to this machine's disk: {error}")
            failure.__cause__ = error
            self._end(failure)
        except Exception as error:
            log.exception("the fetch of %s broke", self._version)
            self._end(WeightlineError(Code.STALLED, f"the fetch of {self._version} broke: {error}"))

    def _end(self, failure: WeightlineError | None) -> None:
        if not self._ended.is_set():
            self._failure = failure
            self._ended.set()
            self._stop.set()
            self._halt_fetchers()
            self._write_back.stop()

    def _observe(self, now: float) -> Observed:
        """Says how the whole fetch stands, for a stripe's thread.

        The threads share a recent answer, or its cost would grow as the square of their number.
        """
        observed_at, observed = self._observed
        if now > observed_at + OBSERVED_FOR_S or len(observed.stripes) != len(self._fetchers):
            self._observed = now, (observed := self._look_around(now))
        return observed

    def _look_around(self, now: float) -> Observed:
        machines = [fetcher.machine for fetcher in self._fetchers]
        rates = [machine.meter.read(now) for machine in machines if machine.reading != ORIGIN]
        plain_bytes_per_s = sum(each.plain_bytes_per_s for each in rates)
        return Observed(
            [machine.state(now) for machine in machines],
            [machine.choice for machine in machines],
            self._context.inbound.share_bytes_per_s(now),
            bool(self._context.config.link_bytes_per_s),
            self._why_outranked(now),
            self._rank == 1,
            sum(each.wire_bytes_per_s for each in rates) / plain_bytes_per_s if plain_bytes_per_s else 1.0,
        )

    def _why_outranked(self, now: float) -> Reason | None:
        if first := self._plan.behind:
            return Reason(Code.STALLED, f"the origin is sending {first} first", ORIGIN_BUSY)
        yields = self._rank < 2 and any(
            other._takes_link_from(self._rank, now) for other in tuple(self._others)
        )
        return _YIELDING if yields else None

    def _takes_link_from(self, rank: int, now: float) -> bool:
        is_receiving = self._copy.advanced_at > now - ACTIVE_S and not self._stop_fetchers.is_set()
        return self._rank > rank and is_receiving

    def _explain(self, stripe: int) -> Keepalive:
        """Says what a stripe is waiting for. The threads that serve peers call it."""
        if self._failure and self._failure.reason.code is Code.ORIGIN_CHANGED:
            # Its stopped stripes would say that they wait for a holder, and the peer would wait with them.
            return Keepalive(reason=self._failure.reason)
        if self._copy.checked_bytes is not None:
            return _CHECKING
        if self._rebuild:
            # It waits for no source that it could give up, so a peer must judge its pace like a holder's.
            return Keepalive(advancing=time.monotonic() < self._copy.advanced_at + REASON_AFTER_S, slow=True)
        fetchers = self._fetchers
        keepalive = fetchers[stripe % len(fetchers)].machine.explain(time.monotonic())
        return replace(keepalive, slow=any(fetcher.machine.is_slow for fetcher in fetchers))

    def _lagging_disk_bytes_per_s(self, now: float) -> int:
        """The disk's rate if it lags behind the fetch, or else 0.

        It is reported so that the planner hears of a slow disk while the page cache still hides it from
        peers.
        """
        busy_since = self._write_back.busy_since
        if busy_since is None or now < busy_since + LAGGING_S:
            return 0
        unwritten_bytes, bytes_per_s = self.backlog()
        return max(round(bytes_per_s), 1) if unwritten_bytes > bytes_per_s * LAGGING_S else 0

    def _stall_reason(self, sources: tuple[str, ...], now: float) -> Reason | None:
        if self._allowance and now > self._allowance.spent_at + SPENT_S:
            return _OUT_OF_ROOM
        if now <= self._copy.advanced_at + REASON_AFTER_S:
            return None
        is_writing = any(file.is_being_written for file in self._copy.files.values())
        if self._copy.complete or is_writing:
            return _SLOW_DISK if is_writing or self._write_back.busy_since else None
        machines = [fetcher.machine for fetcher in self._fetchers]
        if reasons := [machine.reason for machine in machines if machine.reason]:
            return min(reasons, key=lambda reason: reason.code == Code.STALLED)
        # Many reads that share a link can each take seconds over their first chunk.
        if sources == (ORIGIN,) and now <= self._context.origin_reader.heard_at + REASON_AFTER_S:
            return _ARRIVING
        message = f"waiting for bytes from {', '.join(sources)}" if sources else "waiting for a source"
        if faults := [machine.last_fault for machine in machines if machine.last_fault]:
            message += f" (gave up on {faults[0]})"
        return Reason(Code.ORIGIN_UNAVAILABLE if sources == (ORIGIN,) else Code.STALLED, message)
