"""Holds back a Pod's containers until its copies have been checked.

CSI has no call for a container's start. But the kubelet rewrites the Pod's `etc-hosts` each time that it
creates a container, after the image pull, and a kernel lease on that file holds it there. The kernel lets it
go after 45 s. So for a longer wait the path is made to lead nowhere: the kubelet's attempt then fails before
a container exists, and it tries again. Running containers keep the file that they have mounted.

The agent keeps a duplicate of the lease, so a driver that dies has those 45 s to come back.
"""

import asyncio
import logging
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from weightline.agent import kernel
from weightline.kubernetes.csi.sightings import Sightings

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
WRITE_S, WRITE_LOOKS = 0.01, 100
"""How the end of the kubelet's own write is awaited."""
MOST_HOSTS_BYTES = 16 * 1024 * 1024
_NOWHERE = "held-by-weightline/until-the-copy-is-verified"


class Barrier:
    """The barrier of one Pod. `own` is the driver's folder for that Pod, on the same file system.

    `share` gives the agent the lease's descriptor, or with None has it close the one that it has.
    """

    def __init__(
        self, pod_folder: Path, own: Path, share: Callable[[int | None], None] = lambda _: None
    ) -> None:
        self._hosts = pod_folder / "etc-hosts"
        self._aside = own / "etc-hosts"
        self._draft = own / "etc-hosts.draft"
        self._sightings = Sightings(self._hosts, own / "passed")
        self._share = share
        self._leased: int | None = None
        self._woken = asyncio.Event()
        self._complained = False
        self._inherited = not self._take_lease()
        """Whether the kubelet may be waiting for the lease of an earlier driver."""

    @property
    def is_awaited(self) -> bool:
        """Whether the kubelet has come to start a container."""
        if self._leased is None:
            return self._inherited
        return not kernel.has_lease(self._leased, kernel.READ_LEASE)

    def wake(self) -> None:
        """Call it on `kernel.LEASE_SIGNAL`."""
        self._woken.set()

    async def next_start(self) -> None:
        """Returns once a container waits to start, or one has started without being held."""
        while True:
            self._woken.clear()
            self._take_lease()
            if self.is_awaited or self._hosts.is_symlink() or self._sightings.has_unchecked():
                return
            with suppress(TimeoutError):
                await asyncio.wait_for(self._woken.wait(), LOOK_EVERY_S)

    def close(self) -> bool:
        """Makes every attempt fail until `open`, even without the driver. Returns whether it worked."""
        with self._complaining("keep the containers back"):
            if not self._hosts.is_symlink():
                for path in (self._aside, self._draft):
                    path.unlink(missing_ok=True)
                os.link(self._hosts, self._aside)
                self._draft.symlink_to(_NOWHERE)
                self._draft.replace(self._hosts)
            return True
        return False

    async def open(self) -> None:
        """Lets the container that waits go on, and gets ready for the next."""
        self.put_back()
        awaited, containers, content = self.is_awaited, self._sightings.containers(), self._read()
        self.release()
        for _ in range(WRITE_LOOKS):
            if self._take_lease():
                break
            await asyncio.sleep(WRITE_S)
        else:
            # The kubelet empties the file before it writes.
            self._replace_file(self._read() or content)
        self._sightings.pass_all(containers, one_more=awaited)

    def reset(self) -> None:
        """Counts every start so far as checked."""
        self.put_back()
        self._take_lease()
        self._sightings.pass_all(self._sightings.containers(), one_more=False)

    def release(self) -> None:
        """Ends the lease, and any of an earlier driver."""
        if self._leased is not None:
            kernel.drop_lease(self._leased)
        self.leave()
        self._share(None)
        self._inherited = False

    def leave(self) -> None:
        """Leaves the lease to the agent. It ends if the agent does not have it."""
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

    def _read(self) -> bytes:
        with suppress(OSError), self._hosts.open("rb") as file:
            return file.read(MOST_HOSTS_BYTES)
        return b""

    def _replace_file(self, content: bytes) -> None:
        """A file that a container keeps open for writing takes no lease, so later ones get a copy."""
        with self._complaining("replace a file that is kept open"):
            if content:
                self._draft.unlink(missing_ok=True)
                self._draft.write_bytes(content)
                self._draft.chmod(0o644)
                self._draft.replace(self._hosts)
                self._take_lease()

    def _take_lease(self) -> bool:
        """False only while the file is open for writing. Each call shares it, since the agent may be new."""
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
        if self._leased is not None:
            self._share(self._leased)
        return True

    @contextmanager
    def _complaining(self, aim: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            if not self._complained:
                log.warning("cannot %s at %s: %s", aim, self._hosts, error)
            self._complained = True
