"""Launches, watches, stops and adopts servers, each through its keeper."""

import asyncio
import logging
import os
import random
import signal
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from msgspec import json

from weightline.agent import ports, processes
from weightline.agent.charters import Drafter, Launched
from weightline.agent.processes import NewKeeper, Process
from weightline.agent.runtimes import RuntimesWatcher
from weightline.agent.server_logs import ServerLogs
from weightline.policy.agent import events, layout
from weightline.protocol.config import AgentConfig
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import Start

log = logging.getLogger(__name__)

PREPARE_AFTER_S = (0.5, 2.5)
"""While a fetch begins, the machine has better things to do than start a keeper."""
MAX_SPARE_KEEPERS = 8


class Servers:
    def __init__(
        self,
        config: AgentConfig,
        root: Path,
        drafter: Drafter,
        watcher: RuntimesWatcher,
        tasks: asyncio.TaskGroup,
        emit: Callable[[events.Event], None],
    ) -> None:
        self._config = config
        self._root = root
        self._drafter = drafter
        self._watcher = watcher
        self._tasks = tasks
        self._emit = emit
        self._spares: dict[str, NewKeeper | asyncio.TimerHandle] = {}
        self._keepers: dict[str, Process] = {}
        found, pins, self._with_processes = processes.survivors(root)
        self._pins_before = [(json.decode(keeper.pin, type=Start), keeper) for keeper in pins]
        self._found = [(keeper, json.decode(charter.adoption, type=Launched)) for keeper, charter in found]
        self.logs = ServerLogs(
            root / layout.LOGS,
            layout.Budget.of_cap(config.disk_bytes).logs_bytes,
            {launched.start.name: launched.log_bytes for _, launched in self._found},
        )

    async def boot(self) -> None:
        """Tells the state machine of the servers that earlier agents left."""
        for start_id in self._with_processes - {launched.start.name for _, launched in self._found}:
            await processes.kill_strays(self._root, start_id)
        adopted = []
        for keeper, launched in self._found:
            log.info("adopted the server of %s", launched.start.name)
            held = ExitStack()
            if launched.port:
                with suppress(OSError):
                    held.callback(ports.Port(launched.port).release)
            adopted.append(
                events.Adoption(launched.start, self._endpoint(launched), launched.ready_timeout_s)
            )
            self._look_after(keeper, launched, held)
        pins = tuple(start for start, _ in self._pins_before)
        self._emit(events.Booted(tuple(adopted), self.logs.exit_reasons(), pins))

    def prepare(self, start_id: str, soon: bool) -> None:
        """Starts the keeper now, so that its own start-up overlaps the fetch or the re-read."""
        if len(self._spares) < MAX_SPARE_KEEPERS:
            delay_s = 0 if soon else random.uniform(*PREPARE_AFTER_S)
            self._spares[start_id] = asyncio.get_running_loop().call_later(delay_s, self._prepare, start_id)

    def record_pin(self, start: Start) -> None:
        """In the keeper's memory: unlike a disk, that takes no sync and cannot come back from the past."""
        with suppress(OSError):  # The start then fails if this agent dies before the launch.
            keeper = self._spares[start.name] = self._take_spare(start.name) or NewKeeper(self._root)
            keeper.record(json.encode(start))

    def discard(self, start_id: str) -> None:
        self._void_earlier_pin(start_id)
        if keeper := self._take_spare(start_id):
            self._dismiss(keeper)

    def launch(self, start: Start, manifest: Manifest) -> None:
        keeper, held = self._take_spare(start.name), ExitStack()
        try:
            launched = self._launch(start, manifest, keeper := keeper or NewKeeper(self._root), held)
        except (WeightlineError, OSError) as error:
            held.close()
            self._void_earlier_pin(start.name)
            if keeper:
                self._dismiss(keeper)
            self.logs.retire(start.name)
            code = error.reason.code if isinstance(error, WeightlineError) else Code.SERVER_EXITED
            self._emit(events.ServerExited(start.name, Reason(code, f"cannot launch the server: {error}")))
            return
        self._look_after(keeper, launched, held)
        self._emit(events.ServerLaunched(start.name, self._endpoint(launched), launched.ready_timeout_s))

    def stop(self, start_id: str) -> None:
        if keeper := self._keepers.get(start_id):
            keeper.send(signal.SIGTERM)

    def _void_earlier_pin(self, start_id: str) -> None:
        for start, keeper in self._pins_before.copy():
            if start.name == start_id:
                keeper.void()
                self._pins_before.remove((start, keeper))
                self._tasks.create_task(keeper.ended())

    def _prepare(self, start_id: str) -> None:
        del self._spares[start_id]
        with suppress(OSError):
            self._spares[start_id] = NewKeeper(self._root)

    def _take_spare(self, start_id: str) -> NewKeeper | None:
        match self._spares.pop(start_id, None):
            case NewKeeper() as keeper if keeper.alive:
                return keeper
            case NewKeeper() as keeper:
                self._dismiss(keeper)
            case None:
                pass
            case timer:
                timer.cancel()
        return None

    def _dismiss(self, keeper: NewKeeper) -> None:
        keeper.release(None)
        os.close(keeper.ready_pipe)
        self._tasks.create_task(keeper.ended())

    def _launch(self, start: Start, manifest: Manifest, keeper: NewKeeper, held: ExitStack) -> Launched:
        name = start.spec.runtime or self._config.default_runtime or ""
        runtime = self._watcher.runtimes.get(name)
        if runtime is None:
            raise WeightlineError(Code.UNKNOWN_RUNTIME, f"this machine no longer has the runtime {name!r}")
        port = ports.Port.choose() if runtime.uses_port else None
        if port:
            held.callback(port.release)
        launched = Launched(
            start,
            port.number if port else None,
            runtime.ready.http,
            runtime.ready.stdout is not None,
            runtime.ready_timeout_s,
            self.logs.admit(start.name),
        )
        charter = self._drafter.draft(launched, name, runtime, manifest, self.logs.files(start.name))
        self._void_earlier_pin(start.name)
        keeper.release(charter)
        held.callback(os.close, keeper.ready_pipe)
        log.info("launched %s: %s with the runtime %s", start.name, manifest.version, name)
        return launched

    def _look_after(self, keeper: Process, launched: Launched, held: ExitStack) -> None:
        self._keepers[launched.start.name] = keeper
        self._tasks.create_task(self._watch(keeper, launched, held))

    async def _watch(self, keeper: Process, launched: Launched, held: ExitStack) -> None:
        start_id = launched.start.name
        with held:
            readiness = self._tasks.create_task(self._await_ready(keeper, launched))
            await keeper.ended()
            readiness.cancel()
            await asyncio.wait([readiness])
        del self._keepers[start_id]
        self.logs.retire(start_id)
        reason = self.logs.exit_reason(start_id)
        if reason is None:
            await processes.kill_strays(self._root, start_id)
            reason = Reason(Code.SERVER_EXITED, "the server's keeper process was killed")
        log.info("%s ended: %s", start_id, reason.message)
        self._emit(events.ServerExited(start_id, reason))

    async def _await_ready(self, keeper: Process, launched: Launched) -> None:
        began = time.monotonic()
        if isinstance(keeper, NewKeeper) and (launched.ready_on_stdout or not launched.port):
            await processes.readable(keeper.ready_pipe)
            if not os.read(keeper.ready_pipe, 1):
                return
        else:
            while not await self._probe(launched):
                # Polling adds at most a twentieth to the time that the server has taken.
                await asyncio.sleep(min(1.0, max(0.005, (time.monotonic() - began) / 20)))
        log.info("%s is ready", launched.start.name)
        self._emit(events.ServerReady(launched.start.name))

    async def _probe(self, launched: Launched) -> bool:
        if launched.ready_on_stdout or not launched.port:
            return self.logs.is_ready(launched.start.name)
        return await ports.answers(self._config.host, launched.port, launched.ready_http)

    def _endpoint(self, launched: Launched) -> str | None:
        return ports.endpoint(self._config.host, launched.port) if launched.port else None
