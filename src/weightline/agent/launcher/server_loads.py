"""The agent's side of one server's loads: it writes their requests, and reads what the keeper has done."""

import asyncio
import errno
import marshal
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from msgspec import json

from weightline.agent.launcher.hooks import ON_ATTACH, ON_DETACH, ON_LOAD
from weightline.agent.launcher.hub_cache import Entries
from weightline.agent.launcher.keeper_handle import Keeper
from weightline.agent.launcher.keeper_record import MODELS, Progress, Request, Stage
from weightline.agent.launcher.launch_specs import Launched, entries_of, mount_of
from weightline.agent.launcher.mount_table import place_of
from weightline.agent.launcher.placeholders import PLAIN_WORD
from weightline.agent.launcher.probes import Failure
from weightline.policy.agent import events, layout
from weightline.policy.agent.actions import MoveLoad
from weightline.records.loads import (
    HOOK_FAILED,
    HOOK_MISSED,
    HOOK_REFUSED,
    MAIN,
    STILL_IN_USE,
    Goal,
    Load,
    LoadKey,
    Step,
    Wanted,
)
from weightline.records.manifests import Manifest
from weightline.records.names import version_of
from weightline.records.reasons import Code, Reason

FIRST_LOAD = -1
"""The serial of the load that launches a prestarted process. No orders name it."""
_LOOK_EVERY_S = 0.25
_PROBE_EVERY_S = 0.025
_STORE_REPLACED = Reason(
    Code.DISK_ERROR,
    "the server can be given no further copy, since its machine's store has been mounted anew; replace it",
    "cannot_load",
)
_MISSED = Reason(Code.NOT_READY, f"a member opened its port only after {ON_ATTACH}", HOOK_MISSED)
_STEPS = {
    None: Step.WAITING,
    Stage.STAGED: Step.STAGED,
    Stage.LOADING: Step.LOADING,
    Stage.SWAPPING: Step.LOADING,
    Stage.LOADED: Step.LOADED,
    Stage.GONE: Step.GONE,
    Stage.UNGIVEN: Step.GONE,
}


def cannot_load(wanted: Wanted, why: str | None = None) -> Load:
    why = why or f"its server was launched without `{ON_ATTACH if wanted.name else ON_LOAD}`; replace it"
    return Load(*wanted.key, Step.GONE, Reason(Code.BAD_REQUEST, why, "cannot_load"))


class ServerLoads:
    def __init__(
        self,
        keeper: Keeper,
        launched: Launched,
        root: Path,
        emit: Callable[[events.Event], None],
        hub_entries: Callable[[str], Entries],
    ) -> None:
        self._hub_entries = hub_entries
        self.launched = launched
        self._keeper = keeper
        self._root = root
        self._emit = emit
        self._id = launched.start.name
        self._turn = max((request["turn"] for request in keeper.notes.requests.values()), default=0)
        self._open: dict[LoadKey, events.LoadMoved | None] = dict.fromkeys(keeper.notes.requests)
        """What was last said of each load that has yet to reach its goal."""
        self._unprobed: dict[LoadKey, float] = {}
        """Reloads that the keeper has finished, and since when. They count once the server is ready again."""
        self._has_work = asyncio.Event()
        self._has_failed = False

    @property
    def is_reloading(self) -> bool:
        requests = self._keeper.notes.requests
        return any(key[0] == MAIN and requests[key]["goal"] == Stage.LOADED for key in self._open)

    def found(self) -> tuple[events.FoundLoad, ...]:
        """What an earlier agent asked for."""
        notes = self._keeper.notes
        loads = (self._load(key) for key in notes.requests if key[2] != FIRST_LOAD)
        return tuple(
            events.FoundLoad(
                self._asked(load.key),
                load.step,
                load.reason,
                load.key in notes.unread,
            )
            for load in loads
        )

    def move(self, order: MoveLoad, manifest: Manifest | None, **notes: object) -> None:
        """The further `notes` are written in one piece with the request."""
        hooks, wanted, key = self.launched.hooks, order.wanted, order.wanted.key
        if not hooks or (title := ON_ATTACH if wanted.name else ON_LOAD) not in hooks.hooks:
            return self._emit(events.LoadMoved(self._id, cannot_load(wanted)))
        if not PLAIN_WORD.fullmatch(wanted.name):
            return self._emit(events.LoadMoved(self._id, cannot_load(wanted, "its name is no plain word")))
        if key not in self._keeper.notes.requests and self._has_another_store(wanted.version):
            # A replica or a prestarted process is replaced by one that can be given it.
            if self.launched.start.deployment or wanted.serial == FIRST_LOAD:
                return self._emit(events.ServerTrouble(self._id, _STORE_REPLACED, fatal=True))
            return self._emit(events.LoadMoved(self._id, Load(*key, Step.GONE, _STORE_REPLACED)))
        self._turn += 1
        request = Request(turn=self._turn, goal=wanted.goal.value, copy=mount_of(self._root, wanted.version))
        request.awaits_head = wanted.awaits_head
        if self.launched.has_hub_cache:
            request.hub = self._hub_entries(wanted.version)
        main = self._coming_main() if wanted.name else wanted.version
        values = {"name": wanted.name or hooks.values["deployment"], "version": version_of(wanted.version)}
        values |= {"dir": self._seen_at(wanted.version), "model_dir": self._seen_at(main)}
        files, stdin = entries_of(manifest) if manifest else [], b""
        staged = f"{self._root}/{layout.staged_path(wanted.version)}"
        if not self.launched.is_confined:  # Its hook hashes what it reads, and tries both places.
            values["model_dir"], stdin = values["dir"], marshal.dumps(files)
            values["dir"] = staged if order.is_unwritten else values["dir"]
        elif order.is_unwritten:
            request.unwritten = staged, files
        if wanted.goal is Goal.LOADED:
            request.load = hooks.call(title, values, stdin)
            if self.launched.cache_dir and not wanted.name and wanted.serial != FIRST_LOAD:
                notes["reloads"] = (*dict.fromkeys((*self._keeper.notes.reloads, values["version"])),)[:2]
        elif wanted.goal is Goal.GONE:
            request.failure = json.encode(order.failure)
            request.unload = hooks.call(ON_DETACH, values, b"")
        if self._ask(requests={key: vars(request)}, unread={key: order.unconfirmed or None}, **notes):
            self._open[key] = None
            self._has_work.set()
            self.read_notes()
        return None

    def note_reloads(self, versions: tuple[str, ...]) -> None:
        if not {*versions} <= {*self._keeper.notes.reloads}:
            with suppress(OSError):  # Its keeper has gone, and so vouches for no cache.
                self._keeper.add_notes(reloads=versions)

    def release_reads(self, key: LoadKey) -> None:
        self._ask(unread={key: None})

    def follow_head(self, key: LoadKey) -> None:
        if request := self._keeper.notes.requests.get(key):
            self._ask(requests={key: request | {"awaits_head": False}})

    def forget(self, key: LoadKey) -> None:
        self._open.pop(key, None)
        entries = {part: {key: None} for part in ("requests", "progress", "unread", "pauses", "ties")}
        skipped = {key[0]: None} if key[0] and self._keeper.notes.skipped.get(key[0]) == key else {}
        self._ask(skipped=skipped, **entries)
        self._keeper.sum_up()

    def read_notes(self) -> None:
        notes = self._keeper.notes
        for key in [key for key in self._open if key in notes.progress and key not in self._unprobed]:
            if key not in self._open:  # What was just said of another has ended it.
                continue
            progress = Progress(*notes.progress[key])
            if progress.stage == Stage.BROKEN:
                self._fail(key, str(progress.failure))
            elif progress.stage == Stage.SWAPPING and progress.is_overdue:
                self._fail(key, f"it still used the old copy {self._grace} after {ON_LOAD} had succeeded")
            elif self._awaits_probe(key):
                self._unprobed[key] = time.monotonic()
                self._has_work.set()
            else:
                self._say(self._load(key))

    async def watch(self, check: Callable[[], Awaitable[Failure | None]]) -> None:
        """Times the hooks, and probes the server after a reload. A pause of the machine counts for little."""
        timed, spent_s = None, 0.0
        while True:
            self._has_work.clear()
            notes, began = self._keeper.notes, time.monotonic()
            for key, since in list(self._unprobed.items()):
                if (failure := await check()) is None:
                    del self._unprobed[key]
                    self._ask(requests={key: notes.requests[key] | {"has_served": True}})
                    self._say(Load(*key))
                elif began > since + self.launched.ready_timeout_s:
                    self._fail(key, f"it did not become ready again after {ON_LOAD}: {failure.message}")
            wait_s = _PROBE_EVERY_S if self._unprobed else _LOOK_EVERY_S if self._open else None
            timer = wait_s and asyncio.get_running_loop().call_later(wait_s, self._has_work.set)
            await self._has_work.wait()
            if timer:
                timer.cancel()
            stages = ((key, notes.stage_of(key)) for key in self._open)
            running = next((each for each in stages if each[1] in (Stage.LOADING, Stage.UNLOADING)), None)
            if running != timed:
                timed, spent_s = running, 0.0
            elif running and not (notes.is_held or notes.awaits_head):
                spent_s += min(time.monotonic() - began, 4 * _LOOK_EVERY_S)
                self._time(*running, spent_s)

    async def watch_for_late_port(self, listens: Callable[[], Awaitable[bool]]) -> None:
        """A member that opens its port does take calls, so it lacks whatever was left out for it."""
        while True:
            skipped = [key for key in self._keeper.notes.skipped.values() if key not in self._open]
            for key in skipped if skipped and await listens() else ():
                if key[0] == MAIN:
                    self._fail(key, f"it opened its port only after {ON_LOAD}")
                elif self._keeper.notes.stage_of(key) == Stage.LOADED and key not in self._open:
                    self._emit(events.LoadMoved(self._id, Load(*key, Step.LOADED, _MISSED)))
            await asyncio.sleep(_LOOK_EVERY_S)

    def _asked(self, key: LoadKey) -> Wanted:
        request = Request(**self._keeper.notes.requests[key])
        return Wanted(*key, Goal(request.goal), request.awaits_head)

    def _coming_main(self) -> str:
        """The server's own copy, once the keeper has done all that it has been asked so far."""
        notes = self._keeper.notes
        reloads = (
            (request["turn"], key[1])
            for key, request in notes.requests.items()
            if key[0] == MAIN
            and request["goal"] == Stage.LOADED
            and notes.stage_of(key) not in (Stage.LOADED, Stage.UNGIVEN)
        )
        return max(reloads, default=(0, notes.serves or self.launched.start.spec.copy))[1]

    @property
    def _grace(self) -> str:
        return f"{self.launched.stop_grace_s:g} s"

    def _time(self, key: LoadKey, stage: str | None, spent_s: float) -> None:
        title = ON_DETACH if stage == Stage.UNLOADING else ON_ATTACH if key[0] else ON_LOAD
        hooks = self.launched.hooks
        if hooks and spent_s >= (limit_s := float(hooks.hooks[title].timeout or 0)):
            self._fail(key, f"{title} did not end within {limit_s:g} s")

    def _awaits_probe(self, key: LoadKey) -> bool:
        notes = self._keeper.notes
        is_reloaded = key[0] == MAIN and key[2] != FIRST_LOAD and notes.stage_of(key) == Stage.LOADED
        return is_reloaded and not Request(**notes.requests[key]).has_served

    def _load(self, key: LoadKey) -> Load:
        notes = self._keeper.notes
        step = _STEPS.get(notes.stage_of(key), Step.UNLOADING)
        reason = json.decode(Request(**notes.requests[key]).failure, type=Reason | None)
        if self._awaits_probe(key) or notes.stage_of(key) == Stage.BROKEN:
            return Load(*key, Step.LOADING)
        if key in notes.progress:
            progress = Progress(*notes.progress[key])
            if progress.is_overdue:
                message = f"the server still has files of {key[1]} open or mapped after {self._grace}"
                reason = Reason(Code.STALLED, message, STILL_IN_USE)
            elif progress.stage == Stage.UNGIVEN:
                reason = Reason(Code.DISK_ERROR, str(progress.failure))
            elif progress.failure:
                reason = Reason(Code.NOT_READY, progress.failure, HOOK_REFUSED)
        return Load(*key, step, reason)

    def _say(self, load: Load) -> None:
        news = events.LoadMoved(self._id, load, self._keeper.notes.stage_of(load.key) == Stage.FREEING)
        if load.key not in self._open or self._open[load.key] == news:
            return
        self._open[load.key] = news
        if load.step in (Step.GONE, self._keeper.notes.requests[load.key]["goal"]):
            del self._open[load.key]
        if load.step is Step.GONE and load.key in self._keeper.notes.unread:
            self.release_reads(load.key)
        if load.serial != FIRST_LOAD:
            self._emit(news)
        elif load.reason:
            self._emit(events.ServerTrouble(self._id, load.reason, fatal=True))

    def _has_another_store(self, copy: str) -> bool:
        """Whether a copy's path leads its keeper elsewhere, as after a mount that did not reach it."""
        folder = mount_of(self._root, copy)[1]
        try:
            return place_of(folder, self._keeper.parent or "self") != place_of(folder)
        except OSError as error:
            return error.errno not in (errno.ENOENT, errno.ESRCH, errno.EINVAL)  # Or the keeper has gone.

    def _seen_at(self, copy: str) -> str:
        name, folder = mount_of(self._root, copy)
        return f"{MODELS}/{name}" if self.launched.is_confined else folder

    def _ask(self, **notes: object) -> bool:
        try:
            self._keeper.ask(**notes)
        except OSError as error:
            self._fail(None, f"its keeper cannot be told of a copy: {error.strerror}")
            return False
        self._keeper.read()
        return True

    def _fail(self, key: LoadKey | None, why: str) -> None:
        if not self._has_failed:
            self._has_failed = True
            what = "" if key is None else f" over {key[0]}={key[1]}" if key[0] else f" over {key[1]}"
            reason = Reason(Code.NOT_READY, f"the server was stopped{what}, since {why}", HOOK_FAILED)
            self._emit(events.ServerTrouble(self._id, reason, fatal=True))
