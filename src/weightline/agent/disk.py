"""The file operations that the state machine orders. They block, so they run in threads."""

import os
import shutil
import stat
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from weightline.agent import directory
from weightline.agent.leases import Lease, lease_largest
from weightline.agent.reclaiming import Reclaimer
from weightline.policy.agent import layout
from weightline.policy.agent.actions import DiskJob, Link, MakeFolder, Remove, Rename, Stat, Sync, Write
from weightline.policy.agent.events import DiskDone, Stamp, Stamps, Surveyed
from weightline.protocol.files import sync
from weightline.protocol.threads import Crew
from weightline.records.manifests import FileEntry, Manifest

SYNC_THREADS = 16
"""Syncs that overlap share the file system's journal commits."""
_SYNCERS = Crew("sync", SYNC_THREADS - 1)


class Disk:
    def __init__(self, root: Path, fill_bytes_per_s: int | None = None) -> None:
        self._reclaimer = Reclaimer(fill_bytes_per_s)
        self.root = root

    def path(self, relative: str) -> str:
        return f"{self.root}/{relative}"

    def blob(self, digest: str) -> str:
        return self.path(layout.blob_path(digest))

    def perform(self, job: DiskJob) -> DiskDone:
        stamps: list[Stamps] = []
        guards: dict[str, Lease] = {}
        for step in job.steps:
            match step:
                case Write():
                    with open(self.path(step.path), "wb") as file:
                        file.write(step.content)
                case MakeFolder():
                    os.mkdir(self.path(step.path), 0o755)
                case Link():
                    os.link(self.path(step.existing), self.path(step.path))
                case Rename():
                    if not step.missing_ok or os.path.lexists(self.path(step.existing)):
                        os.rename(self.path(step.existing), self.path(step.path))
                case Remove():
                    self._remove(self.path(step.path))
                case Sync():
                    _SYNCERS.share(
                        lambda paths: list(map(sync, paths)), map(self.path, step.paths), SYNC_THREADS
                    )
                case Stat() if not stamps:
                    sizes = {digest: stamp.bytes for digest, stamp in self.stamps(step.digests).items()}
                    guards = self.lease(sizes, writing=False)
                    stamps.append(self.stamps(guards))
                case Stat():
                    stamps.append(release(guards))
        if any(isinstance(step, Remove) for step in job.steps):
            self._reclaimer.get_ahead()
        return DiskDone(job.job, tuple(stamps))

    def lease(self, sizes: Mapping[str, int], writing: bool) -> dict[str, Lease]:
        return lease_largest(sizes, self.path(layout.BLOBS), writing)

    def uncache(self, digests: Iterable[str]) -> None:
        """Sound pages in the cache would hide from a repair what has rotted beneath them."""
        for digest in digests:
            with suppress(OSError):
                descriptor = os.open(self.blob(digest), os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
                with open(descriptor, "rb", buffering=0):
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def stamps(self, digests: Iterable[str]) -> Stamps:
        found = {}
        for digest in digests:
            with suppress(FileNotFoundError):
                found[digest] = stamp_of(os.lstat(self.blob(digest)))
        return found

    def survey(self) -> Surveyed:
        directory.make_folders(self.root)
        files, folders, manifests = {}, [], []
        for path, status in walk(str(self.root), skip=(layout.LOGS, "lost+found")):
            if stat.S_ISDIR(status.st_mode):
                folders.append(path)
                continue
            files[path] = stamp_of(status)
            if path.startswith(f"{layout.MANIFESTS}/"):
                manifests.append(layout.decode_manifest(Path(self.path(path)).read_bytes()))
        return Surveyed(files, tuple(folders), tuple(filter(None, manifests)))

    def shortfall_bytes(self, files: Iterable[FileEntry]) -> int:
        """How much more these blobs need than the file system has free, whatever the cap says."""
        needed = 0
        for file in files:
            needed += layout.file_cost(file)
            with suppress(FileNotFoundError):
                needed -= os.lstat(self.blob(file.digest)).st_blocks * 512
        return max(0, needed - shutil.disk_usage(self.root).free)

    def folder_fault(self, manifest: Manifest, stamps: Stamps) -> str | None:
        """Whether a server would find anything but the blobs that `stamps` describes."""
        expected = {file.path: stamps.get(file.digest) for file in manifest.files}
        folders = set(layout.subfolders(manifest))
        try:
            for path, status in walk(self.path(layout.copy_path(manifest.version))):
                if path in expected:
                    blob = expected.pop(path)
                    if blob is None or blob.inode != status.st_ino:
                        return f"{path} was replaced"
                elif path not in folders:
                    return f"{path!r} is no part of it"
        except (FileNotFoundError, NotADirectoryError):
            return "its folder is gone"
        return f"{next(iter(expected))} is gone" if expected else None

    def _remove(self, path: str) -> None:
        try:
            self._reclaimer.unlink(path)
        except IsADirectoryError:
            shutil.rmtree(path)
        except FileNotFoundError:
            pass


def release(leases: dict[str, Lease]) -> Stamps:
    """Empties `leases`, and returns the stamps of the blobs that nobody else touched meanwhile."""
    statuses = {digest: leases.pop(digest).release() for digest in list(leases)}
    return {digest: stamp_of(status) for digest, status in statuses.items() if status}


def stamp_of(status: os.stat_result) -> Stamp:
    return Stamp(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def walk(root: str, skip: tuple[str, ...] = (), below: str = "") -> Iterator[tuple[str, os.stat_result]]:
    """Follows no links, and unlike os.walk passes over no error."""
    with os.scandir(f"{root}/{below}") as scan:
        entries = [entry for entry in scan if entry.name not in skip]
    for entry in entries:
        yield below + entry.name, entry.stat(follow_symlinks=False)
        if entry.is_dir(follow_symlinks=False):
            yield from walk(root, below=f"{below}{entry.name}/")
