"""Has a Pod's copies checked before each of its containers starts, for as long as they are mounted."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from weightline.kubernetes.csi.barrier import Barrier
from weightline.kubernetes.csi.notes import Notes
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import Reason
from weightline.records.starts import Owner

CLOSE_AFTER_S = 1.0
"""Most checks are over sooner, and leave the kubelet's file alone."""
CHECK_AGAIN_S = 1.0


class Guards:
    """`check` returns None if a Pod's copies have just been verified, and otherwise tells the Pod why not.

    `share` gives the agent the lease of the Pod with this UID.
    """

    def __init__(
        self,
        notes: Notes,
        check: Callable[[Owner], Awaitable[Reason | None]],
        tasks: asyncio.TaskGroup,
        share: Callable[[str, int | None], None] = lambda *_: None,
    ) -> None:
        self._share = share
        self._notes = notes
        self._check = check
        self._tasks = tasks
        self._guards: dict[Owner, tuple[Barrier, asyncio.Task[None]]] = {}

    def add(self, pod: Owner, just_verified: bool) -> None:
        if pod not in self._guards:
            own = self._notes.folder_of(pod)
            barrier = Barrier(own.parents[1], own, partial(self._share, pod.uid))
            if just_verified:
                barrier.reset()
            task = self._tasks.create_task(self._guard(pod, barrier))
            task.add_done_callback(lambda _: barrier.leave())
            self._guards[pod] = barrier, task

    def keep_only(self, pods: set[Owner]) -> None:
        for pod in self._guards.keys() - pods:
            self._guards.pop(pod)[1].cancel()

    def wake(self) -> None:
        for barrier, _ in self._guards.values():
            barrier.wake()

    async def _guard(self, pod: Owner, barrier: Barrier) -> None:
        refusal = None
        try:
            while True:
                await barrier.next_start()
                while refusal := await self._hold_and_check(pod, barrier):
                    if barrier.close():
                        # The kubelet could not even end the Pod while it is held.
                        barrier.release()
                    await asyncio.sleep(CHECK_AGAIN_S)
                await barrier.open()
        finally:
            # After a rollback or an uninstall nobody else would.
            if not (refusal and refusal.cause == COPY_DAMAGED):
                barrier.put_back()

    async def _hold_and_check(self, pod: Owner, barrier: Barrier) -> Reason | None:
        checking = asyncio.ensure_future(self._check(pod))
        try:
            while (await asyncio.wait([checking], timeout=CLOSE_AFTER_S))[1]:
                if barrier.is_awaited:
                    barrier.close()
            return checking.result()
        finally:
            checking.cancel()
