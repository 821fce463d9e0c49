"""The agent's directory as the state machine sees it. Every call blocks, so all run in threads."""

import errno
import os
import stat
import sys
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path

from msgspec.structs import replace

from weightline.agent import trees
from weightline.agent.store import files
from weightline.agent.store.delays import SHORTAGES, Delays
from weightline.agent.store.directory import Directory
from weightline.agent.store.disk_blocks import RecentReads
from weightline.agent.store.leases import lease_largest, release
from weightline.agent.store.memory_folder import MemoryFolder
from weightline.agent.store.reclaiming import Reclaimer
from weightline.common.config import MEMORY_DIR
from weightline.common.files import sync
from weightline.policy.agent import layout
from weightline.policy.agent.actions import (
    DiskJob,
    FreeMemory,
    Link,
    MakeFolder,
    MakeInMemory,
    MoveFiles,
    OwnFile,
    Prune,
    Remove,
    RemoveSpare,
    Rename,
    Step,
    Sync,
    Touch,
    Write,
)
from weightline.policy.agent.events import DiskDone, DiskScanned, Failed, Stamps
from weightline.policy.footprint import BLOCK_BYTES, Room, subfolders, total_of
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, Reason, WeightlineError

_LISTABLE = stat.S_IRUSR | stat.S_IXUSR
_UNCOUNTED = (layout.LOGS, layout.POD_PINS, "lost+found")
_UNLISTABLE = (errno.EACCES, errno.EPERM, errno.EIO, errno.EUCLEAN, errno.EBADMSG)
_FULL = (errno.ENOSPC, errno.EDQUOT)
_PROBED_RECORDS = 8


class Disk:
    """Performs the state machine's jobs. The fake disk of the tests is held to the same contract."""

    def __init__(
        self, directory: Directory, fill_bytes_per_s: float | None = None, memory_dir: str = MEMORY_DIR
    ) -> None:
        """`fill_bytes_per_s` is the most that fetches can write, unless files are also filled otherwise."""
        self.directory = directory
        self.root = directory.root
        self.memory = MemoryFolder(self.root, memory_dir)
        self.delays = Delays()
        self.recent_reads = RecentReads()
        self.reclaimer = Reclaimer(fill_bytes_per_s)
        self._is_suspect = False
        """Something has failed since a write last reached the drive."""

    def path(self, relative: str) -> str:
        return f"{self.root}/{relative}"

    def perform(self, job: DiskJob) -> DiskDone:
        """Raises OSError."""
        with self._working_on([job]):
            return self._perform(job)

    def perform_until_failure(self, jobs: Sequence[DiskJob]) -> list[DiskDone | OSError]:
        """For jobs that free space. They share one head start, so a fetch waits for no more freeing."""
        outcomes: list[DiskDone | OSError] = []
        with self._working_on(jobs):
            try:
                for job in jobs:
                    outcomes.append(self._perform(job))
            except OSError as error:
                outcomes.append(error)
        return outcomes

    def perform_all(self, jobs: Sequence[DiskJob]) -> list[DiskDone | OSError]:
        """For jobs on staged folders. A Sync that ends several of them is done once, after them all."""

        def attempt(job: DiskJob) -> DiskDone | OSError:
            try:
                return self.perform(job)
            except OSError as error:
                return error

        ends = [tuple(step for step in job.steps[-1:] if isinstance(step, Sync)) for job in jobs]
        done = [
            attempt(replace(job, steps=job.steps[: len(job.steps) - len(end)]))
            for job, end in zip(jobs, ends, strict=True)
        ]
        synced = {end: attempt(DiskJob(0, end)) for end in dict.fromkeys(ends) if end}
        return [
            failure if isinstance(failure := synced.get(end), OSError) else outcome
            for outcome, end in zip(done, ends, strict=True)
        ]

    @contextmanager
    def _working_on(self, jobs: Sequence[DiskJob]) -> Iterator[None]:
        with self.delays.timing(is_small=False):
            try:
                yield
            finally:
                if any(isinstance(step, Remove) for job in jobs for step in job.steps):
                    self.reclaimer.get_ahead()

    def _perform(self, job: DiskJob) -> DiskDone:
        if self.directory.was_replaced():
            raise OSError(errno.ESTALE, "it was emptied, or another disk was mounted on it")
        sizes = {path: stamp.bytes for path, stamp in self.stamps(job.watched).items()}
        guards = lease_largest(sizes, str(self.root), writing=False)
        try:
            before = self.stamps(guards)
            for step in job.steps:
                self.delays.patiently(partial(self._take, step))
        finally:
            after = release(guards)
        return DiskDone(job.job, before, after)

    def probe(self) -> None:
        """Raises OSError if the drive neither takes a write nor gives a read. A full or read-only one passes.

        The write is synced only after a failure. A drive that has died fails its journal, and so the next.
        """
        try:
            with tempfile.TemporaryFile(dir=self.path(layout.STAGING), buffering=0) as file:
                file.write(bytes(BLOCK_BYTES))
                if self._is_suspect:
                    os.fsync(file.fileno())
            self._is_suspect = False
        except OSError as error:
            if not (error.errno in (*_FULL, *SHORTAGES) or self._gives_a_read()):
                self._is_suspect = True
                raise OSError(error.errno, error.strerror, str(self.root)) from None

    def _gives_a_read(self) -> bool:
        with suppress(OSError), os.scandir(self.path(layout.MANIFESTS)) as records:
            for record in islice(records, _PROBED_RECORDS):
                with suppress(OSError), files.open_file(record.path) as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    if file.read(1):
                        return True
        return False

    def survey(self, job: int) -> DiskScanned:
        """Raises OSError."""
        try:
            self.directory.claim()
            self.probe()
        except OSError as error:
            if error.errno == errno.EIO:
                self.directory.release()  # Or the dead file system could not be mounted anew.
            raise
        self.recent_reads = RecentReads()
        stamps, folders, manifests, in_memory = {}, [], [], set(self.memory.names())
        # What others keep here may be private, or vanish meanwhile. That fails no survey.
        for path, status in self._walk():
            if self._leads_to_memory(path, status):
                folders.append(path)
                in_memory.add(os.path.basename(path))
                continue
            if stat.S_ISDIR(status.st_mode):
                folders.append(path)
                if status.st_mode & _LISTABLE != _LISTABLE and not _is_foreign(path):
                    with suppress(OSError):
                        trees.open_up(f"{self.root}/{path}")
                continue
            stamps[path] = files.stamp_of(status)
            if _is_foreign(path):
                stamps[path] = stamps[path]._replace(bytes=_foreign_bytes(status))
            if path.startswith(f"{layout.MANIFESTS}/") and stat.S_ISREG(status.st_mode):
                manifests.append(self._read_manifest(path))
        for name in [name for name in in_memory if self._is_on_disk(f"{layout.COPIES}/{name}")]:
            in_memory.remove(name)
            self.memory.free(name)
        found, unit = tuple(filter(None, manifests)), trees.allocation_unit(self.path(layout.STAGING))
        return DiskScanned(job, stamps, tuple(folders), found, frozenset(in_memory), unit)

    def _walk(self) -> Iterator[tuple[str, os.stat_result]]:
        for path, status in trees.walk(str(self.root), _is_excused, _UNCOUNTED):
            yield path, status
            if self._leads_to_memory(path, status) and self.memory.has_target_of(self.path(path)):
                inside = trees.walk(self.path(path), lambda *_: True)
                yield from ((f"{path}/{below}", each) for below, each in inside)

    def _is_on_disk(self, path: str) -> bool:
        return os.path.isdir(self.path(path)) and not os.path.islink(self.path(path))

    def _leads_to_memory(self, path: str, status: os.stat_result) -> bool:
        is_link = stat.S_ISLNK(status.st_mode) and os.path.dirname(path) in (layout.COPIES, layout.STAGING)
        return is_link and self.memory.is_linked_from(self.path(path))

    def foreign_bytes(self) -> int:
        """What others keep here, counted as a survey counts it."""
        found = trees.walk(str(self.root), lambda *_: True, (*_UNCOUNTED, *layout.STORE_FOLDERS))
        return sum({s.st_ino: _foreign_bytes(s) for _, s in found if not stat.S_ISDIR(s.st_mode)}.values())

    def stamps(self, paths: Iterable[str]) -> Stamps:
        found = {}
        for path in paths:
            with self.delays.timing():
                if status := files.status_of(self.path(path)):
                    found[path] = files.stamp_of(status)
        return found

    def folder_fault(self, manifest: Manifest, folder: str) -> str | None:
        """Names a stray entry or a missing folder in the copy, if any. It also mends folders' modes."""
        root = self.path(folder)
        root = os.path.realpath(root) if self.memory.is_linked_from(root) else root
        paths, folders = {file.path for file in manifest.files}, {"", *subfolders(manifest)}
        try:
            for path, status in (("", os.lstat(root)), *trees.walk(root)):
                if stat.S_ISDIR(status.st_mode) and path in folders:
                    folders.remove(path)
                    if stat.S_IMODE(status.st_mode) != files.FOLDER_MODE:
                        with suppress(OSError):
                            os.chmod(f"{root}/{path}", files.FOLDER_MODE)
                elif not (stat.S_ISREG(status.st_mode) and path in paths):
                    return f"{path!r} is no part of it"
        except (FileNotFoundError, NotADirectoryError):
            return "its folder is gone"
        return f"the folder {min(folders)} is gone" if folders else None

    def free(self) -> Room | None:
        """What this process may still write, whatever the cap says. None if that cannot be told."""
        if self.reclaimer.busy:
            return None
        status = os.statvfs(self.root)
        blocks, inodes = (
            (status.f_bavail, status.f_favail) if os.geteuid() else (status.f_bfree, status.f_ffree)
        )
        return (
            Room(blocks * status.f_frsize, inodes if status.f_files else sys.maxsize)
            if status.f_blocks
            else None
        )

    def failure(self, job: int, error: OSError | WeightlineError, folder: str | None) -> Failed:
        """The event for a job that raised this while working on that staged folder."""
        if isinstance(error, OSError):
            code = Code.NO_DISK_SPACE if error.errno in _FULL else Code.DISK_ERROR
            self._is_suspect |= code is Code.DISK_ERROR
            message = f"cannot use {error.filename or self.path(folder or '')}: {error.strerror}"
            # Others may have left a name here that is not text.
            reason = Reason(code, message.encode(errors="backslashreplace").decode())
        else:
            reason = error.reason
        self.reclaimer.finish()
        available = None
        with suppress(OSError):
            if reason.code is Code.NO_DISK_SPACE and (available := self.free()) and folder:
                inside = (status for _, status in trees.walk(self.path(folder)))
                own = (status for status in inside if status.st_nlink == 1 or stat.S_ISDIR(status.st_mode))
                available = available.plus(total_of(Room(status.st_blocks * 512, 1) for status in own))
        return Failed(job, reason, available)

    def _take(self, step: Step) -> None:
        """Performs one step, which is safe to repeat. Steps that take longer for more bytes are not timed."""
        match step:
            case Write():
                files.save_record(self.path(step.path), step.content)
            case MakeFolder():
                with self.delays.timing():
                    files.make_folder(self.path(step.path))
            case MakeInMemory():
                self.memory.make(self.path(step.path), step.bytes)
            case FreeMemory():
                self.memory.free(step.name)
            case Prune():
                files.prune(self.path(step.path), step.files, step.folders)
            case Link():
                os.link(self.path(step.existing), self.path(step.path), follow_symlinks=False)
            case RemoveSpare():
                files.remove_spare(self.path(step.path), self.path(step.twin), step.file)
            case OwnFile():
                files.own_file(self.path(step.path), step.bytes, before_copying=self.reclaimer.finish)
            case Rename():
                with suppress(*[OSError] * step.optional), self.delays.timing():
                    files.rename(self.path(step.existing), self.path(step.path))
            case MoveFiles():
                files.move_files(self.path(step.existing), self.path(step.path))
            case Remove():
                trees.remove(self.path(step.path), self.reclaimer.unlink)
            case Touch():
                with suppress(OSError):
                    os.utime(self.path(step.path))
            case Sync():
                for path in step.paths:
                    with self.delays.timing():
                        sync(self.path(path))

    def _read_manifest(self, path: str) -> Manifest | None:
        """Reads a manifest, or gives None if it is unreadable or damaged, which costs only its own copy."""
        try:
            return layout.decode_manifest(Path(self.path(path)).read_bytes())
        except OSError as error:
            if self.delays.is_shortage(error):
                raise
            return None


def _foreign_bytes(status: os.stat_result) -> int:
    """A sparse file takes less than its size."""
    return min(status.st_size, 512 * status.st_blocks)


def _is_excused(path: str, error: OSError) -> bool:
    """A copy's folder that is private or unreadable is the trouble of that copy alone."""
    return _is_foreign(path) or (error.errno in _UNLISTABLE and path.count("/") > 1)


def _is_foreign(path: str) -> bool:
    return bool(path) and path.partition("/")[0] not in layout.STORE_FOLDERS
