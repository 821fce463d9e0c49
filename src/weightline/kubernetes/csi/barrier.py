"""Holds back a Pod's containers until its copies have been checked.

CSI has no call for a container's start. But the kubelet rewrites the Pod's `etc-hosts` each time that it
creates a container, after the image pull, and a kernel lease on that file holds it there. The kernel lets it
go after 45 s. So for a longer wait the path is made to lead nowhere: the kubelet's attempt then fails before
a container exists, and it tries again. Running containers keep the file that they have mounted.
"""

import asyncio
import logging
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from weightline.agent import kernel

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
WRITE_S, WRITE_LOOKS = 0.01, 100
"""How the end of the kubelet's own write is awaited."""
_NOWHERE = "held-by-weightline/until-the-copy-is-verified"


class Barrier:
    """The barrier of one Pod. `own` is the driver's folder for that Pod, on the same file system."""

    def __init__(self, pod_folder: Path, own: Path) -> None:
        self._hosts = pod_folder / "etc-hosts"
        self._aside = own / "etc-hosts"
        self._passed = own / "passed"
        """It has the time stamp that `etc-hosts` had after the last start that was checked."""
        self._leased: int | None = None
        self._woken = asyncio.Event()
        self._complained = False

    @property
    def is_awaited(self) -> bool:
        """Whether the kubelet has come to start a container."""
        return self._leased is not None and not kernel.has_lease(self._leased, kernel.READ_LEASE)

    def wake(self) -> None:
        """Call it on `kernel.LEASE_SIGNAL`."""
        self._woken.set()

    async def next_start(self) -> None:
        """Returns once a container waits to start, or one has started while no lease was held."""
        while True:
            self._woken.clear()
            self._take_lease()
            if self.is_awaited or self._hosts.is_symlink() or _stamp(self._hosts) != _stamp(self._passed):
                return
            with suppress(TimeoutError):
                await asyncio.wait_for(self._woken.wait(), LOOK_EVERY_S)

    def close(self) -> bool:
        """Makes every attempt fail until `open`, even without the driver. Returns whether it worked."""
        with self._complaining("keep the containers back"):
            if not self._hosts.is_symlink():
                draft = self._aside.with_suffix(".draft")
                for path in (self._aside, draft):
                    path.unlink(missing_ok=True)
                os.link(self._hosts, self._aside)
                draft.symlink_to(_NOWHERE)
                draft.replace(self._hosts)
            return True
        return False

    async def open(self) -> None:
        """Lets the container that waits go on, and gets ready for the next."""
        self.put_back()
        self.release()
        for _ in range(WRITE_LOOKS):
            if self._take_lease():
                break
            await asyncio.sleep(WRITE_S)
        self.reset()

    def reset(self) -> None:
        """Counts every start so far as checked."""
        self.put_back()
        self._take_lease()
        with self._complaining("note the check"):
            self._passed.touch()
            os.utime(self._passed, ns=(0, _stamp(self._hosts)))

    def release(self) -> None:
        if self._leased is not None:
            os.close(self._leased)
            self._leased = None

    def put_back(self) -> None:
        """Undoes `close`, and counts nothing as checked."""
        with self._complaining("let the containers start"):
            if self._hosts.is_symlink() and self._aside.exists():
                self._aside.replace(self._hosts)
            elif self._hosts.is_symlink():
                self._hosts.unlink()

    def _take_lease(self) -> bool:
        """False only while the file is open for writing."""
        if self._leased is None and not self._hosts.is_symlink():
            with self._complaining("watch for containers' starts"):
                descriptor = os.open(self._hosts, os.O_RDONLY | os.O_CREAT | os.O_NOFOLLOW, 0o644)
                try:
                    kernel.take_lease(descriptor, kernel.READ_LEASE)
                    self._leased = descriptor
                except BlockingIOError:
                    return False
                finally:
                    if self._leased is None:
                        os.close(descriptor)
        return True

    @contextmanager
    def _complaining(self, aim: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if not self._complained:
                log.warning("cannot %s at %s: %s", aim, self._hosts, error)
            self._complained = True


def _stamp(path: Path) -> int:
    try:
        return path.stat().st_mtime_ns
    except OSError:
        return 0
