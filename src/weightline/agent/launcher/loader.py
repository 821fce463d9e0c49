"""The thread of a keeper that takes each load to its goal: it mounts the copy, runs the hooks and unmounts.

All that it has done is in the notes, so no hook runs twice whatever becomes of the agent. It runs one hook at
a time, and sets no limit to that, since only an agent can replace the server.
"""

import errno
import os
import select
import time

from weightline.agent.launcher import hub_cache, view
from weightline.agent.launcher.hook_calls import Refusal, listens
from weightline.agent.launcher.keeper_record import HUB, Progress, Reader, Request, Stage

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

    from weightline.agent.launcher.checksum import Entry
    from weightline.agent.launcher.hook_calls import HookCaller
    from weightline.agent.launcher.keeper_record import Call, Key, LaunchSpec, Mount, Notes

_RETRY_S = 0.02
"""Nothing tells when the last file of a copy is closed."""
_LATE_RETRY_S = 0.5


class Mounts:
    """The copies in a server's root. A server that is not confined reads them where they lie."""

    def __init__(self, twins: dict[str, str] | None, tell: "Callable[..., None]") -> None:
        self._tell = tell
        self._twins = twins

    def add(self, copy: "Mount", unwritten: "tuple[str, list[Entry]] | None" = None) -> None:
        """Raises OSError."""
        name, folder = copy
        if self._twins is None or view.has(name):
            return
        if not unwritten:
            view.attach(name, (folder,))
            return
        from weightline.agent.launcher.private_copy import PrivateCopy

        private = PrivateCopy(unwritten[0], folder, unwritten[1])
        in_memory = private.make()
        try:
            view.attach(name, (unwritten[0], folder), in_memory)
        finally:
            private.give_up_once_committed(self._tell)

    def remove(self, copy: "Mount") -> None:
        """Raises EBUSY while the server has any of its files."""
        if self._twins is not None:
            view.detach(*copy, self._twins.get(copy[1]))


class Loader:
    def __init__(
        self,
        launch_spec: "LaunchSpec",
        mounts: Mounts,
        hooks: "HookCaller",
        record: int,
        tell: "Callable[..., None]",
    ) -> None:
        self._launch_spec = launch_spec
        self._mounts = mounts
        self._hooks = hooks
        self._record = Reader(record)
        self._tell = tell
        self._main = launch_spec.main_copy
        self._mounted: dict[Key, Mount] = {}
        self._leaving: dict[Key, tuple[Mount, float]] = {}
        """The copy that each load waits for the server to let go of, and by when it should have."""
        self._main_in_hub, *self._further_in_hub = launch_spec.hub or [{}]
        self._loads_in_hub: dict[Key, hub_cache.Entries] = {}
        """From just before a load's hook, so that a reload that is only staged changes nothing."""
        self._hub = (launch_spec.exposure or {}).get("hub")
        self._is_broken = False
        self._asked, self._ask = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)

    def wake(self) -> None:
        """Says that the record may have a new request."""
        try:
            os.write(self._ask, b".")
        except BlockingIOError:
            return

    def run(self) -> None:
        """Returns once a hook has left the server in a state that nobody knows."""
        while not self._is_broken:
            notes = self._record.read()[1]
            for key in list(self._leaving):
                self._free(key, Progress(*notes.progress[key]))
            if turn := self._next(notes := self._record.read()[1]):
                self._step(turn, Request(**notes.requests[turn]), notes.stage_of(turn))
                continue
            is_soon = any(time.monotonic() < by for _, by in self._leaving.values())
            wait_s = _RETRY_S if is_soon else _LATE_RETRY_S if self._leaving else None
            if select.select([self._asked], [], [], wait_s)[0]:
                os.read(self._asked, 4096)

    def _next(self, notes: "Notes") -> "Key | None":
        """The earliest request goes first, so a name is detached before it is attached again."""
        is_open = (
            (request["turn"], key)
            for key, request in notes.requests.items()
            if notes.stage_of(key) not in (request["goal"], Stage.GONE, Stage.UNGIVEN)
            and key not in self._leaving
        )
        return None if self._is_broken else min(is_open, default=(0, None))[1]

    def _step(self, key: "Key", request: Request, stage: str | None) -> None:
        if request.goal == Stage.GONE:
            patience_s = self._call(key, request, Stage.UNLOADING) if stage == Stage.LOADED else 0.0
            if patience_s is not None:
                self._leave(key, self._mounted.pop(key, None), Stage.FREEING, patience_s)
        elif stage is None:
            self._mount(key, request)
        elif (patience_s := self._call(key, request, Stage.LOADING)) is None:
            return
        elif key[0]:
            self._note(key, Stage.LOADED)
        else:
            before, self._main = self._main, self._mounted.pop(key)
            self._main_in_hub = request.hub or {}
            self._leave(key, before, Stage.SWAPPING, patience_s)

    def _mount(self, key: "Key", request: Request) -> None:
        try:
            for copy in () if self._main else self._launch_spec.further_copies:
                self._mounts.add(copy)
            self._mounts.add(request.copy, request.unwritten)
        except OSError as error:
            self._note(key, Stage.UNGIVEN, f"cannot give the server its copy of {key[1]}: {error.strerror}")
        else:
            self._mounted[key] = request.copy
            self._note(key, Stage.STAGED)

    def _call(self, key: "Key", request: Request, stage: str) -> float | None:
        """Returns how much longer than `stop_grace` the server may keep a copy, or None after a failure."""
        if (call := request.load if stage == Stage.LOADING else request.unload) is None:
            return 0.0
        self._note(key, stage)
        try:
            self._loads_in_hub[key] = request.hub or {}
            self._update_hub()
            if self._deliver(key, call, stage):
                return 0.0
            if stage == Stage.LOADING:
                self._tell(skipped={key[0]: key})
            return float(call["timeout_s"])
        except (Refusal, OSError) as error:
            failure = f"{call['title']} {error}"
            if isinstance(error, Refusal) and key[0] and stage == Stage.LOADING:
                self._leave(key, self._mounted.pop(key), Stage.FREEING, 0.0, failure)
            else:
                self._note(key, Stage.BROKEN, failure)
            return None

    def _deliver(self, key: "Key", call: "Call", stage: str) -> bool:
        """False for a member that takes no calls. It acts when rank 0 does, so this waits for that."""
        notes = self._record.read()[1]
        never_got_it = stage == Stage.UNLOADING and "address" in call and notes.skipped.get(key[0]) == key
        while never_got_it or not self._hooks.call(call):
            self._tell(awaits_head=True)
            try:
                while never_got_it or not listens(call):
                    if not Request(**self._record.read()[1].requests[key]).awaits_head:
                        return False
                    time.sleep(_RETRY_S)
            finally:
                self._tell(awaits_head=False)
        return True

    def _leave(
        self, key: "Key", copy: "Mount | None", stage: str, patience_s: float, failure: str | None = None
    ) -> None:
        self._loads_in_hub.pop(key, None)
        if copy:
            self._leaving[key] = copy, time.monotonic() + self._launch_spec.stop_grace_s + patience_s
        if not self._free(key, Progress(stage, failure, False)):
            self._note(key, stage, failure)

    def _free(self, key: "Key", progress: Progress) -> bool:
        """Whether the wait is over."""
        copy, by = self._leaving.get(key, (None, 0.0))
        try:
            self._update_hub()
            if copy and copy not in (self._main, *self._launch_spec.further_copies, *self._mounted.values()):
                self._mounts.remove(copy)
        except OSError as error:
            if error.errno == errno.EBUSY:
                if time.monotonic() >= by and not progress.is_overdue:
                    self._note(key, progress.stage, progress.failure, is_overdue=True)
                return False
            self._note(key, Stage.BROKEN, f"a copy cannot be unmounted: {error.strerror}")
        else:
            self._note(
                key, Stage.LOADED if progress.stage == Stage.SWAPPING else Stage.GONE, progress.failure
            )
        self._leaving.pop(key, None)
        return True

    def _update_hub(self) -> None:
        """An attachment takes no name from the server's own copies. Raises OSError."""
        if self._hub is not None:
            loads = self._loads_in_hub.items()
            coming, attached = (
                [each for key, each in loads if bool(key[0]) is named] for named in (False, True)
            )
            # A hook that found the old weights by a name would leave them in service as the new version.
            own = [*(coming or [self._main_in_hub]), *self._further_in_hub] if coming or self._main else []
            before, self._hub = self._hub, hub_cache.merged([*own, *attached])
            hub_cache.update(view.STAGE + HUB, before, self._hub)

    def _note(self, key: "Key", stage: str, failure: str | None = None, is_overdue: bool = False) -> None:
        self._is_broken |= stage == Stage.BROKEN
        serves = {"serves": key[1]} if stage == Stage.LOADED and not key[0] else {}
        self._tell(progress={key: (stage, failure, is_overdue)}, **serves)
