"""Performs the state machine's actions on the disk and the transfer service, in the order that it needs."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from io import FileIO
from itertools import groupby
from pathlib import Path
from typing import NoReturn

from weightline.agent import kernel
from weightline.agent.store import files
from weightline.agent.store.disk import Disk
from weightline.agent.store.filling import Filling
from weightline.agent.store.flushing import Flush
from weightline.agent.store.leased_files import LeasedFile
from weightline.agent.store.page_locks import PageLock, has_memory_for, is_memory_short
from weightline.agent.store.rereading import Pass, Proof, inspect
from weightline.agent.store.residency import MappedFile, Residency
from weightline.common.chunks import hash_chunks
from weightline.common.config import AgentConfig
from weightline.common.threads import in_thread, on_files
from weightline.policy.agent import actions, events, layout
from weightline.policy.footprint import stored_list_bytes
from weightline.records.manifests import FileEntry
from weightline.records.reasons import WeightlineError
from weightline.transfer.service import Transfers

log = logging.getLogger(__name__)

LOOK_AT_MEMORY_EVERY_S = 3.0
MEASURE_OTHERS_EVERY_S = 10.0
PROBE_EVERY_S = 10.0
MOST_AT_ONCE = 256


class _Kind(Enum):
    STAGING = auto()
    """Work on a staged folder, or the end of a flush that has finished."""
    FREEING = auto()
    """The steps of an eviction."""
    ENDING = auto()
    OTHER = auto()


class Storage:
    """Carries out the state machine's actions on the store.

    It lives on the event loop, and leaves every disk call to a thread.
    """

    def __init__(
        self,
        config: AgentConfig,
        disk: Disk,
        transfers: Transfers,
        tasks: asyncio.TaskGroup,
        emit: Callable[[events.Event], None],
    ) -> None:
        self._import_dirs = config.import_dirs
        self._disk_rate = config.disk_bytes_per_s
        self._disk = disk
        self._transfers = transfers
        transfers.context.take_blocks = disk.reclaimer.take
        self._tasks = tasks
        self._emit = emit
        self._limiter = transfers.context.disk_reads
        self._queue: asyncio.Queue[actions.StoreAction] = asyncio.Queue()
        self._disk_delay_s = 0.0
        self._skipping = False
        self._surveyed = False
        """Whether the last survey that was ordered has succeeded, and still holds."""
        self._fillings: dict[int, Filling] = {}
        self._flushes: dict[int, Flush] = {}
        self._running: dict[int, asyncio.Task[None]] = {}
        self._inspections: dict[int, Pass] = {}
        self._residency = Residency()
        self._leased: dict[int, LeasedFile] = {}
        self._page_locks: dict[int, PageLock] = {}
        self._memory_is_short = False

    def tick(self) -> events.Tick:
        self._disk_delay_s = self._disk.delays.look()
        self._memory_is_short = bool(self._page_locks) and is_memory_short(_bytes(self._locked_files()))
        return self._progress(self._running.keys() | self._inspections.keys())

    def _progress(self, jobs: Collection[int]) -> events.Tick:
        return events.Tick(
            {job: self._fillings[job].work() for job in jobs if job in self._fillings},
            {
                job: each.done_bytes
                for job in jobs
                if (each := self._inspections.get(job) or self._flushes.get(job))
            },
            self._transfers.fetched_bytes,
            self._disk_delay_s,
            self._disk.delays.shortage,
            self._transfers.wire_bytes,
            self._disk.delays.disk_is_idle,
            self._memory_is_short,
            found_bytes={job: self._fillings[job].found_bytes for job in jobs if job in self._fillings},
        )

    def enqueue(self, action: actions.StoreAction) -> None:
        if isinstance(action, actions.BeginFetch):
            self._fillings[action.job] = Filling(
                self._disk, self._transfers, self._residency, self._import_dirs, action, self._disk_rate
            )
        elif isinstance(action, actions.BeginFlush):
            self._flushes[action.job] = Flush(self._disk, action)
        elif isinstance(action, actions.ScanDisk):
            self._surveyed = False
        self._queue.put_nowait(action)

    def steer(self, action: actions.SteerFetch) -> None:
        self._fillings[action.job].steer(action)

    def read_back(self, order: actions.ReadBack) -> None:
        self._fillings[order.job].read_back(order, self._leased)

    def inspect(self, order: actions.Inspect) -> None:
        manner = order.from_disk, order.gently, order.disk_age_s, order.counts_writes
        self._inspections[order.job] = Pass(self._limiter, *manner)
        mapped = {path: self._residency.file(n, order.files[path]) for path, n in order.mappings.items()}
        leased = {p: self._leased.setdefault(n, LeasedFile(order.files[p])) for p, n in order.leases.items()}
        self._tasks.create_task(self._inspect(order, {**mapped, **leased}))

    def lock_pages(self, order: actions.LockPages) -> None:
        files = {n: self._residency.files[n] for n in order.numbers if n in self._residency.files}
        is_roomy = has_memory_for(_bytes({*files.values()} - self._locked_files()))
        page_lock = self._page_locks[order.job] = PageLock(order.job, files if is_roomy else {})

        async def take() -> None:
            numbers = await in_thread("memory", page_lock.take)
            self._emit(events.PagesLocked(order.job, () if page_lock.is_lost else numbers))

        self._tasks.create_task(take())

    def tie(self, job: int, file: FileIO, note: bytes) -> None:
        self._tasks.create_task(in_thread("memory", self._page_locks[job].tie, file, note))

    def cancel_inspection(self, job: int) -> None:
        if reading := self._inspections.get(job):
            reading.cancel()

    def was_replaced(self) -> bool:
        """Call it from a thread every second or so. It also finds a disk that has stopped answering."""
        with suppress(OSError), self._disk.delays.timing():
            return self._surveyed and self._disk.directory.was_replaced()
        return False

    async def check_directory(self) -> None:
        if await in_thread("disk", self.was_replaced) and self._surveyed:
            log.warning("%s was emptied, or another disk was mounted on it; taking stock", self._disk.root)
            self._emit(events.StoreReplaced())

    async def watch_foreign_files(self) -> NoReturn:
        """However many there are, measuring them takes at most a fiftieth of the time."""
        took_s, told = 0.0, None
        while True:
            await asyncio.sleep(max(MEASURE_OTHERS_EVERY_S, 50 * took_s))
            began, size = time.monotonic(), await in_thread("others", self._disk.foreign_bytes)
            took_s = time.monotonic() - began
            if size or size != told:
                self._emit(events.ForeignFilesMeasured(told := size))

    async def watch_drive(self) -> NoReturn:
        """A survey probes it too, and is repeated for as long as that fails."""
        while True:
            await asyncio.sleep(PROBE_EVERY_S)
            try:
                await in_thread("others", self._disk.probe)
            except OSError as error:
                if self._surveyed:
                    log.warning(
                        "%s answers only with errors (%s); taking stock", self._disk.root, error.strerror
                    )
                    self._emit(events.StoreReplaced())

    async def watch_memory(self) -> NoReturn:
        while True:
            await asyncio.sleep(LOOK_AT_MEMORY_EVERY_S)
            if self._residency.may_have_lost():
                self._emit(await in_thread("memory", self._residency.lost))

    async def run(self) -> NoReturn:
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(kernel.LEASE_SIGNAL, self._admit_intruders)

        def on_lost_locks() -> None:
            with suppress(RuntimeError):  # The agent itself has ended.
                loop.call_soon_threadsafe(self._tell_of_lost_locks)

        self._residency.on_lost_locks = on_lost_locks
        try:
            while True:
                due = [await self._queue.get()]
                due += (self._queue.get_nowait() for _ in range(min(self._queue.qsize(), MOST_AT_ONCE)))
                for kind, run in groupby(due, self._kind_of):
                    await self._perform_all(kind, list(run))
        finally:
            self._residency.close()
            for filling in self._fillings.values():
                filling.cancel()

    def _kind_of(self, action: actions.StoreAction) -> _Kind:
        match action:
            case actions.DiskJob() if action.folder and not action.frees:
                return _Kind.STAGING
            case actions.DiskJob(frees=True) | actions.Withdraw() | actions.Unmap():
                return _Kind.FREEING
            case actions.EndJob() if action.job in self._flushes:
                task = self._running.get(action.job)
                return _Kind.STAGING if task and task.done() else _Kind.OTHER
            case actions.EndJob() | actions.Offer():
                return _Kind.ENDING
        return _Kind.OTHER

    async def _perform_all(self, kind: _Kind, due: list[actions.StoreAction]) -> None:
        """Neighbours that cannot affect each other share one wait, since each costs turns at the GIL."""
        if kind is _Kind.ENDING and len(due) > 1:
            await asyncio.gather(*map(self._perform, due))
            return
        jobs = [each for each in due if isinstance(each, actions.DiskJob) and kind is not _Kind.OTHER]
        for action in due:
            if not (jobs and isinstance(action, actions.DiskJob)):
                await self._perform(action)
        if jobs and not self._skipping:
            perform = self._disk.perform_until_failure if kind is _Kind.FREEING else self._disk.perform_all
            for job, outcome in zip(jobs, await in_thread("disk", perform, jobs), strict=False):
                if isinstance(outcome, OSError):
                    failure = await self._failure(job.job, job.folder, outcome)
                    self._skipping = job.frees
                    await self.check_directory()
                    self._emit(failure)
                else:
                    self._emit(outcome)

    async def _perform(self, action: actions.StoreAction) -> None:
        disk = self._disk
        match action:
            case actions.ScanDisk():
                self._skipping = False
                surveying = in_thread("disk", disk.delays.patiently, partial(disk.survey, action.job))
                outcome = await self._outcome(action.job, None, surveying)
                self._surveyed = isinstance(outcome, events.DiskScanned)
                self._emit(outcome)
            case actions.Withdraw():
                for digest in action.digests:
                    self._transfers.withdraw(digest)
            case actions.Expect():
                self._transfers.context.served.expected = action.digests
            case actions.EndJob():
                await self._end(action.job)
            case actions.Unmap():
                held = (
                    self._residency.files.pop(n, None) or self._leased.pop(n, None) for n in action.numbers
                )
                if mapped := [file for file in held if file]:
                    await in_thread("memory", _close_all, mapped, action.uncache)
            case actions.UnlockPages():
                if page_lock := self._page_locks.pop(action.job, None):
                    await in_thread("memory", page_lock.release)
            case _ if self._skipping:
                pass
            case actions.DiskJob():
                outcome = await self._outcome(
                    action.job, action.folder, in_thread("disk", disk.perform, action)
                )
                if isinstance(outcome, events.Failed):
                    await self.check_directory()
                self._emit(outcome)
            case actions.BeginFetch():
                self._begin(action, self._fillings[action.job].run)
            case actions.GiveRoom() if head_start := self._fillings[action.job].head_start:
                await head_start.give_room()
            case actions.BeginFlush():
                self._begin(action, partial(self._flush, action.job))
            case actions.Offer():
                for source in action.sources:
                    paths = [disk.path(path) for path in source.paths]
                    self._transfers.offer(source.file, paths, partial(self._chunk_list, source.file, paths))

    def _begin(
        self, order: actions.BeginFetch | actions.BeginFlush, work: Callable[[], Awaitable[events.Event]]
    ) -> None:
        async def run() -> None:
            outcome = await self._outcome(order.job, order.folder, work())
            self._emit(self._progress([order.job]))
            self._emit(outcome)

        self._running[order.job] = self._tasks.create_task(run())

    async def _flush(self, job: int) -> events.Flushed:
        await on_files((flush := self._flushes[job]).sizes.values(), "flush", flush.run)
        return events.Flushed(job)

    async def _end(self, job: int) -> None:
        task, filling = self._running.pop(job, None), self._fillings.pop(job, None)
        if filling:
            if task:
                task.cancel()
            await filling.close()
        elif flush := self._flushes.get(job):
            flush.cancel()
            if task:
                await task
            del self._flushes[job]

    async def _outcome(self, job: int, folder: str | None, work: Awaitable[events.Event]) -> events.Event:
        try:
            return await work
        except (OSError, WeightlineError) as error:
            return await self._failure(job, folder, error)

    async def _failure(self, job: int, folder: str | None, error: OSError | WeightlineError) -> events.Failed:
        failure = await in_thread("disk", self._disk.failure, job, error, folder)
        log.warning("work on %s failed: %s", folder or "the store", failure.reason.message)
        return failure

    def _chunk_list(self, file: FileEntry, paths: list[str]) -> bytes:
        """It is called from the threads that serve peers."""
        if stored_list_bytes(file):
            return Path(self._disk.path(layout.chunk_list_path(file.digest))).read_bytes()
        with files.open_first(paths) as small:
            return hash_chunks(small.read(file.bytes), file.chunk_bytes)

    def _locked_files(self) -> set[MappedFile]:
        return {file for page_lock in self._page_locks.values() for file in page_lock.files.values()}

    def _tell_of_lost_locks(self) -> None:
        if jobs := tuple(job for job, page_lock in self._page_locks.items() if page_lock.is_lost):
            self._emit(events.LocksLost(jobs))

    def _admit_intruders(self) -> None:
        for filling in self._fillings.values():
            filling.admit_intruders()
        for file in self._leased.values():
            file.admit_intruders()

    async def _inspect(self, order: actions.Inspect, mapped: dict[str, Proof]) -> None:
        outcome: events.Event
        try:
            outcome = await inspect(self._disk, order, self._inspections[order.job], mapped)
        except OSError as error:
            message = f"cannot read {error.filename or self._disk.root}: {error.strerror}"
            outcome = events.InspectionFailed(order.job, message)
        del self._inspections[order.job]
        self._emit(outcome)


def _bytes(mapped: set[MappedFile]) -> int:
    return sum(file.proven.entry.bytes for file in mapped)


def _close_all(mapped: list[Proof], uncache: bool) -> None:
    for file in mapped:
        file.close(uncache)
