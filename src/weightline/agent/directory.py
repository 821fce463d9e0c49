"""Taking possession of an agent's directory."""

import fcntl
import logging
import os
import re
import shutil
import time
from pathlib import Path

from weightline.policy.agent import layout
from weightline.protocol.files import sync, write_secret
from weightline.records.reasons import Code, WeightlineError
from weightline.records.units import format_bytes

log = logging.getLogger(__name__)

_WORTHWHILE_GROWTH = 1.05
FORMAT_FILE = f"format-{layout.DISK_FORMAT}"
"""Empty: a name cannot be torn or rot."""
CONTROLLERS_FILE = "controllers"
_FOLDERS = (*layout.STORE_FOLDERS, layout.LOGS, layout.SCRATCH)
_LOCK_WAIT_S = 1.0
"""A process that was only just killed may not have closed its files yet."""


def claim(path: str) -> Path:
    """Creates, locks and checks the directory. The kernel drops the lock when the process ends."""
    root = Path(path).resolve()
    try:
        root.mkdir(mode=0o700, parents=True, exist_ok=True)
        _lock(root)
        _check_format(root)
        make_folders(root)
        if not os.access(root / layout.BLOBS, os.W_OK):
            raise PermissionError(0, "it is not writable")
    except OSError as error:
        message = f"cannot keep weights in {path}: {error.strerror}; set `dir` to a writable folder"
        raise WeightlineError(Code.BAD_CONFIG, message) from None
    return root


class Cap:
    """The scheduler books disks by their caps, so none may promise more than its file system can hold.

    A lowered one rises again, since a pool that others fill, as in ZFS, is small only for a while.
    """

    def __init__(self, root: Path, wanted_bytes: int) -> None:
        self._root = root
        self._wanted_bytes = wanted_bytes
        self.bytes = self._measure()
        if self.bytes < wanted_bytes:
            log.warning(
                "--disk is %s, but the file system under %s holds only %s, so that is the cap; "
                "mount the disk that is meant for weights, or lower --disk",
                format_bytes(wanted_bytes),
                root,
                format_bytes(self.bytes),
            )

    def rose(self) -> bool:
        """Only by steps that are worth telling the catalog of."""
        if self.bytes == self._wanted_bytes:
            return False
        try:
            found = self._measure()
        except OSError:
            return False
        if found < min(self._wanted_bytes, self.bytes * _WORTHWHILE_GROWTH):
            return False
        self.bytes = found
        return True

    def _measure(self) -> int:
        usage = shutil.disk_usage(self._root)
        # This leaves out what is reserved for root. A file system without a size gives 0.
        return min(self._wanted_bytes, usage.used + usage.free or self._wanted_bytes)


def make_folders(root: Path) -> None:
    missing = [folder for folder in _FOLDERS if not (root / folder).is_dir()]
    if not (root / FORMAT_FILE).exists():
        write_secret(root / FORMAT_FILE, b"", durable=True)
    for folder in missing:
        (root / folder).mkdir(mode=0o755)
    if missing:
        sync(root)


def known_controllers(root: Path) -> list[str]:
    """As release 0.1.0 saved them. They are now kept with the credentials."""
    try:
        return re.findall(r"(?m)^[\w.:\[\]-]+:\d{1,5}$", (root / CONTROLLERS_FILE).read_text("ascii"))
    except (OSError, ValueError):
        return []


def _lock(root: Path) -> None:
    descriptor = os.open(root, os.O_RDONLY | os.O_DIRECTORY)
    deadline = time.monotonic() + _LOCK_WAIT_S
    while True:
        try:
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            if time.monotonic() > deadline:
                message = f"another agent is using {root}; stop it, or give this one its own `dir`"
                raise WeightlineError(Code.BAD_CONFIG, message) from None
            time.sleep(0.02)


def _check_format(root: Path) -> None:
    if (root / FORMAT_FILE).exists():
        return
    for marker in root.glob("format-[0-9]*"):
        raise WeightlineError(
            Code.BAD_CONFIG,
            f"{root} has disk {marker.name} and this release reads {FORMAT_FILE}; "
            "run the release that wrote it, or empty the folder",
        )
    # The agent deletes what it does not recognise in its folders, so it must be sure that they are its own.
    for folder in _FOLDERS:
        if (root / folder).exists() and any((root / folder).iterdir()):
            raise WeightlineError(
                Code.BAD_CONFIG,
                f"{root / folder} holds files that no agent wrote; set `dir` to an empty folder",
            )
