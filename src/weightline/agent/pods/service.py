"""Serves the CSI driver's calls, and carries out the state machine's actions for Pods."""

import asyncio
import logging
import os
import secrets
import time
from collections.abc import Callable
from contextlib import closing, suppress
from math import inf
from pathlib import Path

import msgspec

from weightline.agent.memory_links import memory_folders
from weightline.agent.pods import pin_files
from weightline.agent.pods.mounts import is_missing, mounted_versions, strays, unmounted
from weightline.common.config import MEMORY_DIR
from weightline.common.threads import in_thread
from weightline.common.waiting import within
from weightline.policy.agent import AgentState, actions, events, layout
from weightline.protocol import volumes
from weightline.records.names import check_name
from weightline.records.pods import POD_RUNTIME
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.reports import CopyWork
from weightline.records.starts import Start, StartSpec, State, start_id

log = logging.getLogger(__name__)

REPORT_EVERY_S = 0.5
LONGEST_PAUSE_S = 130.0
"""The kubelet pauses for up to 122 s between two calls for a volume."""
QUICK_CHECK_S = 1.5
"""A check that takes no longer than this is not repeated between calls. Slower ones are this far apart."""
SCAN_AGAIN_S = 1.0
SAVE_AGAIN_S = 2.0
SAVE_PATIENCE_S = 1.0
"""A disk that hangs delays a mount by no more than this. The mount keeps the copy without the pin file."""


class PodService:
    """The agent's end of the socket to the CSI driver. Nothing in it waits for the disk on the event loop."""

    def __init__(
        self,
        root: Path,
        state: AgentState,
        tasks: asyncio.TaskGroup,
        emit: Callable[[events.Event], None],
        memory_dir: str = MEMORY_DIR,
    ) -> None:
        self._root = root
        self._folders = [root / layout.COPIES, *map(Path, memory_folders(root, memory_dir))]
        self._state = state
        self._tasks = tasks
        self._emit = emit
        self._answers: dict[str, set[asyncio.Future[Reason | None]]] = {}
        self._rehearsals: dict[str, asyncio.Task[None]] = {}
        self._saves: asyncio.Queue[actions.SavePodPin] = asyncio.Queue()
        self._latest: dict[str, actions.SavePodPin] = {}
        """By UID, until it is on the disk."""
        self._search: asyncio.Task[None] | None = None
        """For mounts whose folders were deleted."""

    async def boot(self) -> None:
        """Tells the state machine of the pins and mounts that are there, before it looks at the store."""
        pins = await in_thread("disk", pin_files.load, self._root / layout.POD_PINS)
        mounted, deleted = await self._find_mounts(), await self._find_mounts(deleted=True)
        bare = await _ask_mount_tables(lambda: unmounted(target for pin in pins for target in pin.targets))
        self._emit(events.PodsFound(pins, mounted, deleted, bare))
        self._tasks.create_task(self._save_in_order())

    async def listen(self, path: str) -> asyncio.Server:
        try:
            Path(path).parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            server = await asyncio.start_unix_server(self._serve, path, limit=volumes.MAX_LINE_BYTES)
            # Whoever can call may speak for any Pod.
            os.chmod(path, 0o600)
        except OSError as error:
            raise WeightlineError(
                Code.BAD_CONFIG, f"cannot listen on `pods_socket`, {path}: {error}"
            ) from None
        return server

    def perform(self, action: actions.SavePodPin | actions.AnswerVolume | actions.ScanMounts) -> None:
        match action:
            case actions.SavePodPin():
                self._latest[action.uid] = action
                self._saves.put_nowait(action)
            case actions.AnswerVolume():
                for answer in self._answers.pop(action.target, ()):
                    answer.set_result(action.refusal)
            case actions.ScanMounts():
                self._tasks.create_task(self._scan(action.job))

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError):
            try:
                match await volumes.receive(reader, volumes.Call):
                    case volumes.Acquire() as call:
                        await self._acquire(call, reader, writer)
                    case volumes.Check() as call:
                        await self._check(call, writer)
                    case volumes.Release(target=target):
                        self._stop_rehearsing(target)
                        self._emit(events.VolumeReleased(target))
                        gone = Reason(Code.CONFLICT, "the volume was given back")
                        self.perform(actions.AnswerVolume(target, gone))
                        await self._saved()
                        volumes.send(writer, volumes.Done())
                    case volumes.Mounted() as call:
                        self._confirm(call, writer)
                    case volumes.Adopt() as call:
                        self._adopt(call)
                        volumes.send(writer, volumes.Done())
                    case volumes.ListTargets(shown=shown):
                        await self._compare(shown)
                        volumes.send(writer, volumes.Done(tuple(self._state.holdings.pods.targets)))
            except (ValueError, msgspec.DecodeError, WeightlineError) as error:
                volumes.send(writer, volumes.Refused(Reason(Code.BAD_REQUEST, str(error))))

    async def _acquire(
        self, call: volumes.Acquire, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """The fetch goes on if the caller hangs up, since the kubelet calls again."""
        check_name("Pod UID", call.owner.uid)
        if call.version not in call.spec.versions:
            raise ValueError(f"{call.version} is not among the versions of the Pod's volumes")
        began = time.monotonic()
        self._stop_rehearsing(call.target)
        try:
            if refusal := await self._ask(call, lambda: volumes.send(writer, self._progress(call))):
                return volumes.send(writer, volumes.Refused(refusal))
            await self._saved()
            folder_of, shown = self._state.model_dir, (call.version, *call.spec.versions) * call.is_hub_cache
            hub = {folder_of(copy): self._state.holdings.hub_entries(copy) for copy in shown}
            volumes.send(writer, volumes.Granted(folder_of(call.version), hub))
            return self._confirm(await volumes.receive(reader, volumes.Mounted), writer)
        except OSError:
            if call.target in self._state.holdings.pods.targets and not self._answers.get(call.target):
                self._stop_rehearsing(call.target)
                rehearsal = self._rehearse(call, max(QUICK_CHECK_S, (time.monotonic() - began) / 2))
                self._rehearsals[call.target] = self._tasks.create_task(rehearsal)
            raise

    async def _check(self, call: volumes.Check, writer: asyncio.StreamWriter) -> None:
        def report() -> None:
            volumes.send(writer, volumes.Waiting(self._work_on(call.spec)))

        await self._compare(call.shown)
        starting = events.ContainerStarting(call.target, call.direct_io, call.request)
        while not (refusal := await self._answer_to(starting, report)):
            if not self._state.holdings.pods.container_checks.owes(call.target, call.request):
                return volumes.send(writer, volumes.Verified(time.monotonic()))
        return volumes.send(writer, volumes.Refused(refusal))

    async def _compare(self, shown: volumes.Shown) -> None:
        """Tells the state machine of the mounts that are not of the store's copies, or whose copies went."""
        pods = self._state.holdings.pods.granted()
        versions = {target: pod.spec.versions for pod in pods for target in pod.targets & shown.keys()}
        if not versions:
            return
        folder_of = self._state.model_dir

        def look() -> tuple[list[str], list[tuple[str, str]]]:
            folders = {target: tuple(map(folder_of, each)) for target, each in versions.items()}
            gone = [(t, v) for t in versions for v in versions[t] if is_missing(folder_of(v), shown[t])]
            return strays(shown, folders), gone

        strayed, missing = await in_thread("disk", look)
        for target in strayed:
            self._emit(events.MountStrayed(target))
        for version in sorted({version for _, version in missing}):
            self._emit(events.CopyMissed(version))
        doubted = frozenset([*strayed, *(target for target, _ in missing)])
        if doubted and (self._search is None or self._search.done()):
            self._search = self._tasks.create_task(self._search_deleted(doubted))

    async def _search_deleted(self, targets: frozenset[str]) -> None:
        self._emit(events.MountsDeleted(targets, await self._find_mounts(deleted=True)))

    async def _ask(self, call: volumes.Acquire, report: Callable[[], None]) -> Reason | None:
        asked = events.VolumeAsked(call.target, call.owner, call.spec, call.direct_io)
        return await self._answer_to(asked, report)

    async def _answer_to(
        self, asked: events.VolumeAsked | events.ContainerStarting, report: Callable[[], None]
    ) -> Reason | None:
        """Returns the refusal, or None once the copies have just been verified."""
        answer: asyncio.Future[Reason | None] = asyncio.get_running_loop().create_future()
        self._answers.setdefault(asked.target, set()).add(answer)
        try:
            self._emit(asked)
            while (await asyncio.wait([answer], timeout=REPORT_EVERY_S))[1]:
                report()
        finally:
            self._answers.get(asked.target, set()).discard(answer)
        return answer.result()

    async def _rehearse(self, call: volumes.Acquire, quick_s: float) -> None:
        """Keeps a slow check under way between the kubelet's calls, so that one ends during a call.

        A check counts only for a mount that follows at once. Begun anew by each call, one that takes longer
        than a call would always end in the pause.
        """
        with suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_PAUSE_S):
                # The first answer may end a check that was nearly done, so its time says nothing.
                refusal, took_s = await self._ask(call, lambda: None), inf
                while refusal is None and took_s > quick_s:
                    await asyncio.sleep(QUICK_CHECK_S)
                    began = time.monotonic()
                    refusal = await self._ask(call, lambda: None)
                    took_s = time.monotonic() - began

    def _stop_rehearsing(self, target: str) -> None:
        if rehearsal := self._rehearsals.pop(target, None):
            rehearsal.cancel()

    def _confirm(self, call: volumes.Mounted, writer: asyncio.StreamWriter) -> None:
        if self._state.holdings.pods.is_granted(call.target):
            self._emit(events.VolumeMounted(call.target))
            volumes.send(writer, volumes.Done())

    def _adopt(self, call: volumes.Adopt) -> None:
        check_name("Pod UID", call.owner.uid)
        machine, now = self._state.settings.machine, time.time()
        spec = msgspec.structs.replace(call.spec, runtime=POD_RUNTIME, machine=machine)
        name = start_id(now, secrets.randbits(12), secrets.randbits(20))
        start = Start(name, spec, State.PLACED, now, machine, 1, owner=call.owner)
        self._emit(events.PodsFound((events.PodPin(start, call.targets),), frozenset()))

    def _progress(self, call: volumes.Acquire) -> volumes.Waiting:
        return volumes.Waiting(self._work_on(call.spec), self._state.holdings.pods.obstacle(call.owner.uid))

    def _work_on(self, spec: StartSpec) -> tuple[CopyWork, ...]:
        work = (*self._state.store.work(), *self._state.verifier.work())
        return tuple(item for item in work if item.version in spec.versions)

    async def _saved(self) -> None:
        with suppress(TimeoutError):
            await within(self._saves.join(), SAVE_PATIENCE_S)

    async def _save_in_order(self) -> None:
        while True:
            save = await self._saves.get()
            saved = await in_thread("disk", pin_files.save, self._root / layout.POD_PINS, save.uid, save.pin)
            if not saved:
                asyncio.get_running_loop().call_later(SAVE_AGAIN_S, self._save_again, save)
            elif self._latest.get(save.uid) is save:
                del self._latest[save.uid]
            self._saves.task_done()

    def _save_again(self, save: actions.SavePodPin) -> None:
        if self._latest.get(save.uid) is save:
            self._saves.put_nowait(save)

    async def _scan(self, job: int) -> None:
        self._emit(events.MountsScanned(job, await self._find_mounts()))

    async def _find_mounts(self, deleted: bool = False) -> frozenset[str]:
        return await _ask_mount_tables(
            lambda: frozenset(v for folder in self._folders for v in mounted_versions(folder, deleted))
        )


async def _ask_mount_tables(look: Callable[[], frozenset[str]]) -> frozenset[str]:
    while True:
        try:
            return await in_thread("mounts", look)
        except OSError as error:
            log.warning("cannot tell which copies are mounted, so they stay: %s", error)
            await asyncio.sleep(SCAN_AGAIN_S)
