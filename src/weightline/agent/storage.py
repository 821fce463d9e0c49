"""Performs the state machine's actions on the disk and the transfer service, in the order that it needs."""

import asyncio
import errno
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NoReturn

from weightline.agent.disk import Disk, release
from weightline.agent.importing import import_files
from weightline.agent.leases import BREAK_SIGNAL, Lease
from weightline.agent.rereading import Pass, inspect
from weightline.policy.agent import actions, events, layout
from weightline.protocol.config import AgentConfig
from weightline.protocol.limiter import Limiter
from weightline.protocol.threads import in_thread
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.reports import CopyWork, Phase
from weightline.transfer.service import Fetch, Transfers

log = logging.getLogger(__name__)


@dataclass(slots=True)
class _Fetching:
    order: actions.BeginFetch
    steering: actions.BeginFetch | actions.SteerFetch
    importing: Pass
    leases: dict[str, Lease] = field(default_factory=dict)
    prepared: asyncio.Future[None] | None = None
    task: asyncio.Task[None] | None = None
    fetch: Fetch | None = None

    def work(self) -> CopyWork:
        if self.fetch:
            return self.fetch.work()
        # An import reads each file and then copies it.
        manifest = self.order.manifest
        done = min(manifest.bytes, self.importing.done_bytes // 2)
        return CopyWork(manifest.version, Phase.FETCHING, done, manifest.bytes)


class Storage:
    def __init__(
        self,
        config: AgentConfig,
        disk: Disk,
        transfers: Transfers,
        tasks: asyncio.TaskGroup,
        emit: Callable[[events.Event], None],
    ) -> None:
        self._import_dirs = config.import_dirs
        self._disk = disk
        self._transfers = transfers
        self._tasks = tasks
        self._emit = emit
        self._limiter = Limiter(config.disk_bytes_per_s)
        self._queue: asyncio.Queue[actions.StoreAction] = asyncio.Queue()
        self._failed = False
        self._fetches: dict[int, _Fetching] = {}
        self._inspections: dict[int, Pass] = {}

    def tick(self) -> events.Tick:
        return events.Tick(
            {job: fetching.work() for job, fetching in self._fetches.items() if fetching.task},
            {job: reading.done_bytes for job, reading in self._inspections.items()},
            self._transfers.fetched_bytes,
        )

    def enqueue(self, action: actions.StoreAction) -> None:
        if isinstance(action, actions.BeginFetch):
            self._fetches[action.job] = _Fetching(action, action, Pass(self._limiter))
        self._queue.put_nowait(action)

    def steer(self, action: actions.SteerFetch) -> None:
        fetching = self._fetches[action.job]
        fetching.steering = action
        if fetching.fetch:
            fetching.fetch.update(action.plan, action.urgent)

    def inspect(self, order: actions.Inspect) -> None:
        self._inspections[order.job] = Pass(self._limiter, order.from_disk, order.gently)
        self._tasks.create_task(self._inspect(order))

    def cancel_inspection(self, job: int) -> None:
        if reading := self._inspections.get(job):
            reading.cancel()

    async def run(self) -> NoReturn:
        asyncio.get_running_loop().add_signal_handler(BREAK_SIGNAL, self._admit_intruders)
        try:
            while True:
                action = await self._queue.get()
                try:
                    await self._perform(action)
                except OSError as error:
                    self._failed = True
                    log.error("a disk operation failed: %s", error)
                    self._emit(
                        events.DiskFailed(self._explain(error), error.errno in (errno.ENOSPC, errno.EDQUOT))
                    )
        finally:
            for fetching in self._fetches.values():
                fetching.importing.cancel()

    async def _perform(self, action: actions.StoreAction) -> None:
        match action:
            case actions.Survey():
                self._failed = False
                self._emit(await in_thread("disk", self._disk.survey))
            case actions.Withdraw():
                for digest in action.digests:
                    self._transfers.withdraw(digest)
            case actions.EndFetch():
                await self._end(self._fetches.pop(action.job))
            case _ if self._failed:
                pass
            case actions.DiskJob():
                self._emit(await in_thread("disk", self._disk.perform, action))
            case actions.BeginFetch():
                fetching = self._fetches[action.job]
                fetching.task = self._tasks.create_task(self._fetch(fetching))
            case actions.Offer():
                for file in action.files:
                    hashes = Path(self._disk.path(layout.chunk_list_path(file.digest)))
                    self._transfers.offer(file, Path(self._disk.blob(file.digest)), hashes.read_bytes)

    async def _fetch(self, fetching: _Fetching) -> None:
        order = fetching.order
        targets = {digest: Path(self._disk.blob(digest)) for digest in order.digests}
        files = order.manifest.distinct_files()
        wanted = {path: files[digest] for digest, path in targets.items()}
        log.info("fetching %d of the files of %s", len(targets), order.manifest.version)
        fetching.prepared = asyncio.create_task(in_thread("disk", self._prepare, fetching, wanted))
        await asyncio.shield(fetching.prepared)
        self._admit_intruders()
        outcome: events.Event
        try:
            plan, urgent = fetching.steering.plan, fetching.steering.urgent
            fetching.fetch = self._transfers.fetch(order.manifest, targets, plan, urgent, fetching.leases)
            outcome = events.Fetched(order.job, await fetching.fetch.wait(), release(fetching.leases))
            log.info("fetched %s", order.manifest.version)
        except WeightlineError as error:
            full = error.reason.code is Code.NO_DISK_SPACE
            shortfall = self._disk.shortfall_bytes(wanted.values()) if full else 0
            outcome = events.FetchFailed(order.job, error.reason, shortfall)
        except OSError as error:
            outcome = events.FetchFailed(order.job, Reason(Code.DISK_ERROR, self._explain(error)))
        if isinstance(outcome, events.FetchFailed):
            log.warning("cannot fetch %s: %s", order.manifest.version, outcome.reason.message)
        self._emit(self.tick())
        self._emit(outcome)

    def _prepare(self, fetching: _Fetching, wanted: dict[Path, FileEntry]) -> None:
        self._disk.uncache(fetching.order.digests)
        import_files(self._import_dirs, wanted, fetching.importing)
        fetching.leases = self._disk.lease({f.digest: f.bytes for f in wanted.values()}, writing=True)

    def _admit_intruders(self) -> None:
        """Whoever opens a leased blob is held up until this has run."""
        for fetching in self._fetches.values():
            for lease in fetching.leases.values():
                if not lease.intact:
                    lease.release()

    @staticmethod
    async def _end(fetching: _Fetching) -> None:
        fetching.importing.cancel()
        if fetching.task:
            fetching.task.cancel()
        if fetching.prepared:
            await fetching.prepared
        if fetching.fetch:
            await fetching.fetch.close()
        # Left only if the fetch did not finish. Its files may be deleted next, and their space counted on.
        for lease in fetching.leases.values():
            lease.release()
            lease.abandon()

    async def _inspect(self, order: actions.Inspect) -> None:
        outcome: events.Event
        try:
            outcome = await inspect(self._disk, order, self._inspections[order.job])
        except OSError as error:
            outcome = events.InspectionFailed(order.job, self._explain(error))
        del self._inspections[order.job]
        self._emit(outcome)

    def _explain(self, error: OSError) -> str:
        return f"cannot use {error.filename or self._disk.root}: {error.strerror}"
