"""Lets a server read a copy whose write-back has not ended. It runs in the keeper, and imports little.

A page whose write failed still holds the right bytes, but the kernel may drop it, and would then read
whatever the disk has there. So every page is locked before the server starts, and stays so until the sync.
"""

import _thread
import os

from weightline.agent import kernel

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

_LOCK_BYTES, _LOCKING_THREADS = 64 * 1024 * 1024, 4
_STEP_BYTES = 8 * 1024 * 1024
"""A process cannot end while it waits for the disk, so it waits for little at a time."""


class UnsyncedFiles:
    """Open files that will be told of any failure of their write-back, from its beginning on."""

    def __init__(self, descriptors: tuple[int, ...]) -> None:
        self._sizes = {descriptor: os.fstat(descriptor).st_size for descriptor in descriptors}
        self._locked: list[tuple[int, int]] = []
        for descriptor in descriptors:
            os.set_inheritable(descriptor, False)

    def secure(self) -> None:
        """Once it has returned, the files read as they were written. Raises OSError if a write has failed."""
        try:
            for descriptor, size in self._sizes.items():
                if size:
                    self._locked.append((kernel.map_file(descriptor, size, readable=True), size))
            self._lock()
        except (OSError, RuntimeError):
            self._sync()
        # A page that had been dropped and was read again for the lock is right only if its write succeeded.
        self._check()

    def sync_behind(self, on_failure: "Callable[[OSError], None]") -> None:
        """After a failure the pages stay locked for as long as this process lives."""

        def run() -> None:
            try:
                self._sync()
            except OSError as error:
                on_failure(error)

        if self._sizes:
            try:
                _thread.start_new_thread(run, ())
            except RuntimeError:
                run()

    def unlock(self) -> None:
        while self._locked:
            kernel.unmap(*self._locked.pop())

    def _lock(self) -> None:
        """In several threads, since one locks about 20 GB a second and the server waits for it."""
        mapped, step = self._locked, _LOCK_BYTES
        parts = [(at + n, min(step, size - n)) for at, size in mapped for n in range(0, size, step)]
        queue, failures, busy = iter(parts), [], []

        def work(done: _thread.LockType) -> None:
            try:
                for address, size in queue:
                    kernel.lock_pages(address, size)
            except OSError as error:
                failures.append(error)
            finally:
                done.release()

        try:
            for _ in parts[:_LOCKING_THREADS]:
                (done := _thread.allocate_lock()).acquire()
                _thread.start_new_thread(work, (done,))
                busy.append(done)
        finally:
            for done in busy:
                done.acquire()
        if failures:
            raise failures[0]

    def _check(self) -> None:
        for descriptor in self._sizes:
            kernel.check_write_back(descriptor)

    def _sync(self) -> None:
        for descriptor, size in self._sizes.items():
            for offset in range(0, size, _STEP_BYTES):
                # Every file is checked at each step, so that a failed write is reported at once. Locking is
                # not enough, because ext4 discards even locked pages when it cannot allocate blocks.
                self._check()
                kernel.write_back(descriptor, offset, _STEP_BYTES, kernel.WRITE_AND_WAIT)
            os.fsync(descriptor)
        self.unlock()
        while self._sizes:
            os.close(self._sizes.popitem()[0])
