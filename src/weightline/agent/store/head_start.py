"""A fetch that begins in the free space, while its victims are still being checked.

Stripes write all over a file, so it has its whole size from the start. Until there is room for that, the
file has no name. A crash then leaves nothing that would count against the cap.
"""

import asyncio
import os
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from weightline.agent.store.leases import Lease, spare_leases
from weightline.common.threads import in_thread
from weightline.transfer.stripes import Allowance

_LEAST_BYTES = 1024 * 1024
"""A smaller file is not worth a descriptor."""


class HeadStart:
    """Keeps one fetch within the room that it has. Use it from the event loop."""

    def __init__(self, root: Path, room_bytes: int) -> None:
        self.allowance = Allowance(0)
        self.is_waiting = False
        """Nothing can be written until there is room."""
        self._root = root
        self._room_bytes = room_bytes
        self._nameless: dict[str, Lease] = {}
        self._busy = asyncio.Lock()
        self._given = asyncio.Event()
        self._failure: OSError | None = None

    async def begin(self, downloads: Mapping[str, int], all_bytes: int) -> dict[str, Lease]:
        """Gives the files to write in place of some of these paths. If that will not do, it waits for room.

        `all_bytes` is the size of all the fetch's files.
        """
        async with self._busy:
            if not self._given.is_set():
                nameless = await in_thread("disk", self._open, downloads)
                if (
                    left_bytes := self._room_bytes - all_bytes + sum(map(downloads.__getitem__, nameless))
                ) > 0:
                    self.allowance.left_bytes, self._nameless = left_bytes, nameless
                    return dict(nameless)
        await self.wait()
        return {}

    async def give_room(self) -> None:
        """The files are in their places once this returns, so that other copies can link to them."""
        async with self._busy:
            nameless, self._nameless = self._nameless, {}
            try:
                await in_thread("disk", self._name, nameless)
            except OSError as error:
                self._failure = error
            self.allowance.lift()
            self._given.set()

    async def wait(self) -> None:
        self.is_waiting = True
        await self._given.wait()
        self.is_waiting = False
        if self._failure:
            raise self._failure

    def close(self) -> list[Lease]:
        """Gives the files that never got a name."""
        nameless, self._nameless = self._nameless, {}
        return [*nameless.values()]

    def _open(self, downloads: Mapping[str, int]) -> dict[str, Lease]:
        large = sorted(
            (path for path in downloads if downloads[path] >= _LEAST_BYTES), key=downloads.__getitem__
        )
        nameless = {}
        with suppress(OSError):  # Not every file system has such files.
            for path in large[::-1][: spare_leases()]:
                if (status := os.lstat(self._root / path)).st_nlink == 1 and not status.st_size:
                    nameless[path] = Lease(os.fspath((self._root / path).parent), writing=True, is_new=True)
                    self.allowance.page_bytes = os.fstat(nameless[path].fileno()).st_blksize
        return nameless

    def _name(self, nameless: Mapping[str, Lease]) -> None:
        for path, lease in nameless.items():
            os.unlink(self._root / path)
            # With a descriptor, Python makes the call that follows the link. The kernel ignores its value.
            os.link(f"/proc/self/fd/{lease.fileno()}", self._root / path, src_dir_fd=lease.fileno())
