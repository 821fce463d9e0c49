"""Fills the files of a staged copy: from this machine where it can, and otherwise by a transfer."""

import asyncio
import errno
import logging
import os
import random
import stat
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any, TypeVar

from weightline.agent import host, kernel
from weightline.agent.store import files
from weightline.agent.store.disk import Disk
from weightline.agent.store.fetches import Fetches
from weightline.agent.store.head_start import HeadStart
from weightline.agent.store.importing import import_files
from weightline.agent.store.leased_files import LeasedFile
from weightline.agent.store.leases import Lease, lease_largest, release
from weightline.agent.store.residency import FetchedFile, Residency
from weightline.common.threads import on_files, try_to_start
from weightline.policy.agent import layout
from weightline.policy.agent.actions import BeginFetch, ReadBack, SteerFetch
from weightline.policy.agent.disk_usage import MIN_MAPPED_BYTES
from weightline.policy.agent.events import Fetched, Stamps
from weightline.policy.footprint import SMALL_FILE_BYTES, stored_list_bytes
from weightline.records.manifests import FileEntry
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase
from weightline.transfer.service import Transfers

log = logging.getLogger(__name__)

EARLY_PIN_BACKLOG = (64 * 1024 * 1024, 0.5)
"""A pin comes before the write-back only if the disk has at least so many bytes and seconds of work left.

Otherwise there is little to gain. The bytes stand in for a rate that a short fetch cannot measure, so fewer
will do on a disk that is known to be slow.
"""
LEAST_BACKLOG_BYTES = 8 * 1024 * 1024
"""The write-back has this much in flight on any disk, so less does not show that it is behind."""
MIN_ALLOCATED_BYTES = 8 * 1024 * 1024
START_MAPPER_AFTER_S = 0.2
"""The first bytes of a fetch come before it. Like a keeper, it may wait for half of a long one."""
_AWAITS_ROOM = Reason(Code.STALLED, "its room is being made")

T = TypeVar("T")


class Filling:
    """One BeginFetch. Use it from the event loop; it touches the disk only in threads."""

    def __init__(
        self,
        disk: Disk,
        transfers: Transfers,
        residency: Residency,
        import_dirs: Sequence[str],
        order: BeginFetch,
        disk_bytes_per_s: int | None = None,
    ) -> None:
        self.order = order
        self._disk = disk
        self._transfers = transfers
        self._import_dirs = import_dirs
        self._disk_bytes_per_s = disk_bytes_per_s
        self._steering: BeginFetch | SteerFetch = order
        self._firsts = {file.digest: file for file in reversed(order.files)}
        """Each digest is fetched into one file, and copied from there to any others."""
        self._paths = {digest: f"{order.folder}/{file.path}" for digest, file in self._firsts.items()}
        self._residency = residency
        self._mapped = {
            digest: residency.file(order.mappings[file.path], file)
            for digest, file in self._firsts.items()
            if file.path in order.mappings
        }
        self._total_bytes = order.manifest.bytes
        self._done_bytes = self._total_bytes - sum(file.bytes for file in order.files)
        self._copied_bytes = 0
        self._leases: dict[str, Lease] = {}
        self._takes_direct_writes = False
        self._checks: dict[str, tuple[int, LeasedFile]] = {}
        """By digest: the files to read back, each with its number."""
        self._fetch: Fetches | None = None
        self._thread: asyncio.Future[Any] | None = None
        self._copying = self._cancelled = self._is_finishing = False
        self._sizes = [file.bytes for file in order.files]
        self._wanted_bytes = sum(self._sizes)
        room_bytes = self._wanted_bytes - order.short_bytes
        self.head_start = HeadStart(disk.root, room_bytes) if order.short_bytes else None

    def work(self) -> CopyWork:
        if self._fetch and not self._copying:
            return self._fetch.work()
        done = min(self._done_bytes, self._total_bytes)
        reason = _AWAITS_ROOM if self.head_start and self.head_start.is_waiting else None
        return CopyWork(self.order.manifest.version, Phase.FETCHING, done, self._total_bytes, reason=reason)

    @property
    def found_bytes(self) -> int:
        """What was right in the files before it began, and so is not written."""
        return max(0, self._fetch.found_bytes - self._copied_bytes) if self._fetch else 0

    def steer(self, steering: SteerFetch) -> None:
        self._steering = steering
        if self._fetch:
            self._fetch.update(steering.plan, steering.urgent)

    def read_back(self, order: ReadBack, leased: dict[int, LeasedFile]) -> None:
        """Adds the order's files to `leased`, unless it is enough to leave them in the page cache."""
        if self._is_finishing or not (order.always or self._total_bytes > host.available_memory_bytes()):
            return
        numbers = {d: order.leases[f.path] for d, f in self._firsts.items() if f.path in order.leases}
        for digest, number in numbers.items():
            self._checks[digest] = number, leased.setdefault(number, LeasedFile(self._firsts[digest]))
        self._begin_reading_back(numbers)

    def _begin_reading_back(self, digests: Iterable[str]) -> None:
        if self._fetch and self._takes_direct_writes:
            for digest in (digest for digest in digests if self._paths[digest] in self._leases):
                self._fetch.file(digest).begin_reading_back()

    def admit_intruders(self) -> None:
        """Gives up the leases on files that another program is opening. That program waits until then."""
        for lease in self._leases.values():
            if not lease.intact:
                lease.release()

    async def run(self) -> Fetched:
        """Raises WeightlineError or OSError."""
        log.info("fetching %d of the files of %s", len(self._paths), self.order.manifest.version)
        done_before = self._done_bytes
        if self.head_start:
            self._leases = await self.head_start.begin(self._downloads(), self._wanted_bytes)
        await self._in_thread(self._prepare)
        self._copied_bytes = self._done_bytes - done_before
        self.admit_intruders()
        fetch = self._begin_transfer()
        self._begin_reading_back(self._checks)
        if self._mapped:
            fetch_s = (
                0.0 if self.order.recipe else self._transfers.context.inbound.least_s(self._wanted_bytes)
            )
            delay_s = max(START_MAPPER_AFTER_S, random.uniform(0, fetch_s / 2))
            start_mapper = partial(self._residency.start_mapper, with_twin=self._takes_direct_writes)
            asyncio.get_running_loop().call_later(delay_s, try_to_start, "memory", start_mapper)
        chunk_lists = await fetch.wait()
        if self.head_start:
            await self.head_start.wait()
        log.info("fetched %s", self.order.manifest.version, extra={"sources": fetch.sources()})
        behind = is_behind(*fetch.backlog(), self._disk_bytes_per_s)
        self._is_finishing = True
        direct = {d: maps[-1] for d in self._checks if (maps := fetch.file(d).read_back)}
        read_back = await self._in_thread(partial(self._hand_over, direct, chunk_lists)) if direct else ()
        stamps, resident = await self._in_thread(partial(self._finish, fetch, chunk_lists, behind))
        if len(self.order.files) > len(self._firsts):
            repeats = (file for file in self.order.files if file is not self._firsts[file.digest])
            self._done_bytes, self._copying = self._total_bytes - sum(file.bytes for file in repeats), True
            await self._in_thread(self._copy_repeats)
        early_bytes = await self._in_thread(self._prepare_early_pin) if behind else 0
        return Fetched(self.order.job, stamps, early_bytes, resident, fetch.needs_source, read_back)

    def cancel(self) -> None:
        self._cancelled = True

    async def close(self) -> None:
        """Call it once `run` has ended or been cancelled. No file is touched or held after it."""
        self.cancel()
        if self._thread:
            await asyncio.gather(self._thread, return_exceptions=True)
        if self._fetch:
            await self._fetch.close()
        leases, self._leases = (
            [*self._leases.values(), *(self.head_start.close() if self.head_start else ())],
            {},
        )
        if leases:
            await on_files(self._sizes, "disk", _let_go, leases)

    def _downloads(self) -> dict[str, int]:
        """The sizes, by path, of the files that only a transfer will write."""
        if self.order.recipe or self._import_dirs:
            return {}
        local = {source.file.digest for source in self.order.local}
        return {self._paths[digest]: f.bytes for digest, f in self._firsts.items() if digest not in local}

    def _begin_transfer(self) -> Fetches:
        targets = {digest: Path(self._disk.path(path)) for digest, path in self._paths.items()}
        handles = {digest: self._leases[path] for digest, path in self._paths.items() if path in self._leases}
        order, plan, urgent = self.order, self._steering.plan, self._steering.urgent
        allowance = self.head_start.allowance if self.head_start else None
        self._fetch = Fetches(
            self._transfers, order.manifest, targets, plan, urgent, handles, order.recipe, allowance
        )
        return self._fetch

    async def _in_thread(self, work: Callable[[], T]) -> T:
        patiently = self._disk.delays.patiently
        thread: asyncio.Task[T] = asyncio.create_task(
            on_files(self._sizes, "disk", patiently, work, lambda: self._cancelled)
        )
        self._thread = thread
        return await asyncio.shield(thread)

    def _go_on(self, copied_bytes: int) -> bool:
        self._done_bytes += copied_bytes
        return not self._cancelled

    def _prepare(self) -> None:
        """The transfer hashes whatever is put in the files here, and keeps only what is right."""
        disk, wanted = self._disk, {}
        local = {source.file.digest: source for source in self.order.local}
        repeats: dict[str, list[str]] = {}
        for file in self.order.files:
            path = disk.path(f"{self.order.folder}/{file.path}")
            if file is not self._firsts[file.digest] and os.lstat(path).st_size:
                repeats.setdefault(file.digest, []).append(path)
        for digest, file in self._firsts.items():
            path = disk.path(self._paths[digest])
            if self._cancelled:
                return
            if self._paths[digest] in self._leases:
                continue
            if has_bytes := os.lstat(path).st_size:
                files.uncache(path)
            twin = [disk.path(each) for each in local[digest].paths] if digest in local else []
            twin = twin or list(islice((e for e in repeats.get(digest, ()) if self._is_right(e, file)), 1))
            if twin and (not has_bytes or self._mends(twin, path, file)):
                # The other copy may have been evicted or damaged since.
                with suppress(OSError):
                    self._copy(twin, path, file.bytes)
                    continue
            wanted[path] = file
        import_files(self._import_dirs, wanted, self._go_on)
        sizes = {self._paths[digest]: file.bytes for digest, file in self._firsts.items()}
        unleased = {path: size for path, size in sizes.items() if path not in self._leases}
        is_early = bool(self._leases)
        self._leases |= lease_largest(unleased, str(disk.root), writing=True)
        self._takes_direct_writes = all(
            kernel.takes_direct_writes(each.fileno()) for each in islice(self._leases.values(), 1)
        )
        if not is_early:
            self._allocate(sizes)

    def _mends(self, twin: list[str], path: str, file: FileEntry) -> bool:
        """Only a twin that is right may overwrite what is staged, which may be the last good bytes."""
        return not self._is_right(path, file) and any(self._is_right(each, file) for each in twin)

    def _is_right(self, path: str, file: FileEntry) -> bool:
        done_bytes = self._done_bytes
        verdict = files.is_right(path, file, self._go_on)
        self._done_bytes = done_bytes
        return verdict

    def _require_runnable(self) -> None:
        """Fails a copy with a program in a tmpfs that lets none run, so that it goes to the disk instead."""
        folder = self._disk.path(self.order.folder)
        with self._disk.delays.timing():
            is_barred = os.path.islink(folder) and _is_noexec(folder) and not _is_noexec(self._disk.root)
        if is_barred:
            for path in (f"{folder}/{file.path}" for file in self.order.files):
                if os.lstat(path).st_mode & stat.S_IXUSR:
                    raise OSError(errno.EACCES, "it is a program, and `memory_dir` is mounted noexec", path)

    def _allocate(self, sizes: dict[str, int]) -> None:
        """Writes to ext4 are twice as fast if the blocks are there.

        A tmpfs, which has no device, would zero its pages now. While evicted files are still being freed, the
        blocks could take the disk over its cap.
        """
        if os.major(os.stat(self._disk.path(self.order.folder)).st_dev) and not self._disk.reclaimer.busy:
            for path, lease in self._leases.items():
                if sizes[path] >= MIN_ALLOCATED_BYTES:
                    kernel.allocate(lease.fileno(), sizes[path])

    def _hand_over(self, direct: Mapping[str, bytearray], chunk_lists: dict[str, bytes]) -> tuple[int, ...]:
        """Ends the direct writes. Returns the numbers of the checks that have taken what was read back."""
        numbers = []
        for digest, chunks in direct.items():
            lease, (number, leased) = self._leases[self._paths[digest]], self._checks[digest]
            self._mapped.pop(digest, None)
            has_read_disk = kernel.bypass_cache(lease.fileno())
            kernel.use_cache(lease.fileno())
            # What peers have read ahead into the cache was not read back.
            os.posix_fadvise(lease.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            path = self._disk.path(self._paths[digest])
            if has_read_disk and leased.adopt(path, lease, chunk_lists[digest], chunks):
                numbers.append(number)
        return tuple(numbers)

    def _finish(
        self, fetch: Fetches, chunk_lists: dict[str, bytes], behind: bool
    ) -> tuple[Stamps, tuple[int, ...]]:
        for digest, path in self._paths.items():
            if stored_list_bytes(self._firsts[digest]):
                files.save_record(self._disk.path(layout.chunk_list_path(digest)), chunk_lists[digest])
            if lease := self._leases.get(path):
                with lease.reading() as descriptor:
                    files.settle_mode(descriptor)
                if digest in self._mapped and not behind:
                    # The disk takes the rest while the pages are mapped.
                    kernel.write_back(lease.fileno(), 0, 0, kernel.START_WRITING)
            else:
                with files.open_file(self._disk.path(path)) as file:
                    files.settle_mode(file.fileno())
        self._require_runnable()
        fetched = {
            digest: FetchedFile(mapped, self._leases[self._paths[digest]], chunk_lists[digest])
            for digest, mapped in self._mapped.items()
            if self._paths[digest] in self._leases
        }
        adopted = self._residency.adopt(list(fetched.values()))
        resident = [digest for digest, file in fetched.items() if file in adopted]
        stamps = release(self._leases) | self._disk.stamps(self._paths[digest] for digest in resident)
        self._note_writes(fetch, chunk_lists)
        return stamps, tuple(self.order.mappings[self._firsts[digest].path] for digest in resident)

    def _note_writes(self, fetch: Fetches, chunk_lists: dict[str, bytes]) -> None:
        """Leaves out the files that had bytes already, which were hashed long before they were counted."""
        large = (digest for digest, file in self._firsts.items() if file.bytes >= MIN_MAPPED_BYTES)
        digests = {self._paths[digest]: digest for digest in large if fetch.file(digest).leftovers is None}
        for path, stamp in self._disk.stamps(digests).items():
            file = fetch.file(digest := digests[path])
            read_back = self._checks[digest][1].proven.known if digest in self._checks else b""
            self._disk.recent_reads.of(file.entry, stamp).fetched(
                chunk_lists[digest], file.held_at, read_back
            )

    def _prepare_early_pin(self) -> int:
        """Returns the memory that is available."""
        # Clients know only the final path. Servers do without it.
        with suppress(OSError):
            os.symlink(
                f"../{self.order.folder}", self._disk.path(layout.copy_path(self.order.manifest.version))
            )
        return host.available_memory_bytes()

    def _copy_repeats(self) -> None:
        for file in self.order.files:
            if file is not self._firsts[file.digest] and not self._cancelled:
                target = self._disk.path(f"{self.order.folder}/{file.path}")
                self._copy([self._disk.path(self._paths[file.digest])], target, file.bytes)

    def _copy(self, sources: list[str], target: str, size: int) -> None:
        if size > SMALL_FILE_BYTES:
            self._disk.reclaimer.finish()
        with files.open_first(sources) as source, files.open_file(target, os.O_RDWR) as copy:
            files.copy_bytes(source, copy, size, self._go_on)
            files.settle_mode(copy.fileno())


def is_behind(unwritten_bytes: int, measured_bytes_per_s: float, known_bytes_per_s: int | None) -> bool:
    """Whether a pin should come before the write-back."""
    least_bytes, least_s = EARLY_PIN_BACKLOG
    if known_bytes_per_s:
        least_bytes = min(least_bytes, max(LEAST_BACKLOG_BYTES, round(least_s * known_bytes_per_s)))
    return unwritten_bytes >= max(least_bytes, least_s * measured_bytes_per_s)


def _is_noexec(path: str | Path) -> bool:
    return bool(os.statvfs(path).f_flag & os.ST_NOEXEC)


def _let_go(leases: list[Lease]) -> None:
    """Their files may be deleted next, and the space counted on."""
    for lease in leases:
        lease.release()
        lease.abandon()
