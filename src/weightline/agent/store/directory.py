"""Takes possession of an agent's directory, migrates its format, and notices if it is replaced."""

import errno
import fcntl
import logging
import os
import re
import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from weightline.agent import kernel, trees
from weightline.agent.store import files
from weightline.common.files import sync, write_secret
from weightline.policy.agent import layout
from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import format_bytes

log = logging.getLogger(__name__)

_WORTHWHILE_GROWTH = 1.05
FORMAT_FILE = f"format-{layout.DISK_FORMAT}"
"""This file's name states the disk's format. It is empty, since a name cannot be torn or rot."""
_FORMAT_1_FILE = "format-1"
_FORMAT_1_BLOBS = "blobs"
_MIGRATING_FILE = "migrating-from-format-1"
"""Without it, a folder with the name of format 1's blobs is somebody else's."""
CONTROLLERS_FILE = "controllers"
_FOLDERS = (*layout.STORE_FOLDERS, layout.LOGS)
_LOCK_WAIT_S = 1.0
"""A process that was only just killed may not have closed its files yet."""


class Directory:
    """An agent's directory, locked against other agents until this process ends."""

    def __init__(self, path: str, is_in_use: Callable[[Path], bool] = lambda _: False) -> None:
        self.root = Path(path).resolve()
        self._locked: tuple[int, int] | None = None
        self._descriptor = -1
        try:
            self.claim()
        except OSError as error:
            message = f"cannot keep weights in {path}: {error.strerror}"
            if error.errno not in (errno.EBUSY, errno.EEXIST):
                message += "; set `dir` to a writable folder"
            raise WeightlineError(Code.BAD_CONFIG, message) from None
        # A disk that has turned read-only still serves, and its servers need an agent.
        if not (os.access(self.root / layout.STAGING, os.W_OK) or is_in_use(self.root)):
            message = f"cannot keep weights in {path}: it is not writable; set `dir` to a writable folder"
            raise WeightlineError(Code.BAD_CONFIG, message)

    def claim(self) -> None:
        """Creates, locks, checks and migrates whatever is at the path now, or mends it. Raises OSError."""
        self.root.mkdir(mode=0o700, parents=True, exist_ok=True)
        if self._locked != _identity(self.root):
            descriptor = _lock(self.root)
            try:
                _check_format(self.root)
            except OSError:
                os.close(descriptor)
                raise
            self.release()
            self._descriptor, self._locked = descriptor, _identity(descriptor)
            if cost := kernel.speed_cost(descriptor):
                log.warning("the file system under %s costs speed: %s; use XFS", self.root, cost)
        _make_folders(self.root)
        _drop_blobs(self.root)

    def release(self) -> None:
        if self._locked is not None:
            self._locked = None
            os.close(self._descriptor)

    def was_replaced(self) -> bool:
        """Whether another folder is at the path than was claimed, or it has lost its own files."""
        try:
            names = (FORMAT_FILE, *layout.STORE_FOLDERS)
            return _identity(self.root) != self._locked or not all(
                files.status_of(f"{self.root}/{n}") for n in names
            )
        except FileNotFoundError:
            return True


class Cap:
    """The scheduler books disks by their caps, so none may promise more than its file system can hold.

    A lowered one rises again, since a pool that others fill, as in ZFS, is small only for a while.
    """

    def __init__(self, root: Path, wanted_bytes: int) -> None:
        self._root = root
        self._wanted_bytes = wanted_bytes
        self._device, self.bytes = os.stat(root).st_dev, self._measure()
        if self.bytes < wanted_bytes:
            log.warning(
                "--disk is %s, but the file system under %s holds only %s, so that is the cap; "
                "mount the disk that is meant for weights, or lower --disk",
                format_bytes(wanted_bytes),
                root,
                format_bytes(self.bytes),
            )

    def moved(self) -> bool:
        """Measures the cap again, and says whether it changed.

        On one file system it only rises, and only by steps that are worth a commit.
        """
        try:
            device, found = os.stat(self._root).st_dev, self._measure()
        except OSError:
            return False
        is_another, self._device = device != self._device, device
        worthwhile = min(self._wanted_bytes, self.bytes * _WORTHWHILE_GROWTH)
        if found == self.bytes or (found < worthwhile and not is_another):
            return False
        self.bytes = found
        return True

    def _measure(self) -> int:
        usage = shutil.disk_usage(self._root)
        # This leaves out what is reserved for root. A file system without a size gives 0.
        return min(self._wanted_bytes, usage.used + usage.free or self._wanted_bytes)


def _make_folders(root: Path) -> None:
    missing = [folder for folder in _FOLDERS if not (root / folder).is_dir()]
    if not (root / FORMAT_FILE).exists():
        write_secret(root / FORMAT_FILE, b"", durable=True)
    for folder in missing:
        files.make_folder(str(root / folder))
    if missing:
        sync(root)


def known_controllers(root: Path) -> list[str]:
    """The controllers' addresses as release 0.1.0 saved them. They are now kept with the credentials."""
    try:
        return re.findall(r"(?m)^[\w.:\[\]-]+:\d{1,5}$", (root / CONTROLLERS_FILE).read_text("ascii"))
    except (OSError, ValueError):
        return []


def _identity(folder: Path | int) -> tuple[int, int]:
    status = os.stat(folder)
    return status.st_dev, status.st_ino


def _lock(root: Path) -> int:
    descriptor = os.open(root, os.O_RDONLY | os.O_DIRECTORY)
    deadline = time.monotonic() + _LOCK_WAIT_S
    while time.monotonic() < deadline:
        with suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return descriptor
        time.sleep(0.02)
    os.close(descriptor)
    raise OSError(errno.EBUSY, "another agent is using it; stop that one, or give this one its own `dir`")


def _check_format(root: Path) -> None:
    """Raises OSError unless the directory is new or an agent's."""
    if (root / _FORMAT_1_FILE).exists():
        write_secret(root / _MIGRATING_FILE, b"", durable=True)
        # This comes before all else, since an agent of format 1 would delete copies that have no blobs.
        (root / _FORMAT_1_FILE).replace(root / FORMAT_FILE)
        sync(root)
    if (root / FORMAT_FILE).exists():
        return
    for marker in root.glob("format-[0-9]*"):
        advice = "run the release that wrote it, or empty the folder"
        raise OSError(
            errno.EEXIST, f"it has disk {marker.name} and this release reads {FORMAT_FILE}; {advice}"
        )
    # The agent deletes what it does not recognise in its folders, so it must be sure that they are its own.
    for folder in _FOLDERS:
        if (root / folder).exists() and any((root / folder).iterdir()):
            raise OSError(
                errno.EEXIST, f"{folder}/ holds files that no agent wrote; set `dir` to an empty folder"
            )


def _drop_blobs(root: Path) -> None:
    """Format 1 gave each file a second name here. The copies keep their files, so no server notices."""
    blobs, unfinished = root / _FORMAT_1_BLOBS, root / layout.STAGING / layout.UNFINISHED_BLOBS
    if not (root / _MIGRATING_FILE).exists():
        return
    for blob in list(blobs.iterdir()) if blobs.is_dir() else ():
        with suppress(OSError):
            if blob.lstat().st_nlink == 1:
                unfinished.mkdir(exist_ok=True)
                blob.rename(unfinished / blob.name)
    # Whatever cannot be removed counts against the cap, like any foreign file.
    with suppress(OSError):
        trees.remove(str(blobs))
    with suppress(OSError):
        (root / _MIGRATING_FILE).unlink()
        sync(root)
