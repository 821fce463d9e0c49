"""Launches, stops and adopts servers, each through its keeper. Nothing here waits for a disk."""

import asyncio
import logging
import random
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from weakref import WeakValueDictionary

from msgspec import DecodeError, json
from msgspec.structs import replace

from weightline.agent.launcher import ports, processes
from weightline.agent.launcher.caches import Caches
from weightline.agent.launcher.direct_reads import can_hold
from weightline.agent.launcher.exit_reasons import KEEPER_KILLED, TOLD_TO_STOP
from weightline.agent.launcher.gpus import Gpus
from weightline.agent.launcher.keeper_handle import Keeper, NewKeeper
from weightline.agent.launcher.keeper_record import PIN_BOOK, LaunchSpec
from weightline.agent.launcher.launch_records import DAEMON
from weightline.agent.launcher.launch_specs import Allotment, Launched, LaunchSpecBuilder, mount_of
from weightline.agent.launcher.pin_book import Entry, PinBook
from weightline.agent.launcher.runtimes import BUILT_IN, Runtime, RuntimesWatcher
from weightline.agent.launcher.server_loads import cannot_load
from weightline.agent.launcher.server_logs import ServerLogs
from weightline.agent.launcher.supervision import EXPLAIN_AFTER_S, Supervisor, clean_up, daemon_not_stopped
from weightline.common.config import AgentConfig
from weightline.common.threads import in_thread
from weightline.policy.agent import events, layout
from weightline.policy.agent.actions import MoveLoad
from weightline.records.loads import LoadKey
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.reports import Meeting
from weightline.records.starts import CACHE, PIN_RUNTIMES, Start

log = logging.getLogger(__name__)

PREPARE_AFTER_S = (0.5, 2.5)
"""How long after a fetch has begun its keeper is started, so as not to slow that beginning."""
MAX_SPARE_KEEPERS = 8
_STRAYS_WAIT_S = 3.0
_OPEN_WITHOUT_WEIGHTS = Reason(
    Code.SERVER_EXITED,
    "the server has ended, and is not run again, since routers would reach it before it has its weights",
)


@dataclass
class _Preparation:
    """What a launch needs that may take time to get."""

    task: asyncio.Task[None] = field(init=False)
    held: ExitStack = field(default_factory=ExitStack)
    addresses: ports.Addresses = field(default=ports.Addresses("", ""))
    cache: str | None = None


class Servers:
    """The launcher: it carries out the state machine's actions on servers, and emits their events."""

    def __init__(
        self,
        config: AgentConfig,
        root: Path,
        builder: LaunchSpecBuilder,
        watcher: RuntimesWatcher,
        tasks: asyncio.TaskGroup,
        emit: Callable[[events.Event], None],
    ) -> None:
        self._config = config
        self._root = root
        self._builder = builder
        self._watcher = watcher
        self._tasks = tasks
        self._emit = emit
        self.gpus = Gpus(config)
        note = None if config.pods_socket else Path(config.credentials, "own-address")
        self._host = ports.ServerNetwork(config.host, config.listen_peer is not None, note)
        self._caches = Caches(builder.caches, config.cache_bytes)
        self._spares: dict[str, NewKeeper | asyncio.TimerHandle] = {}
        self._preparations: dict[str, _Preparation] = {}
        self._head_ports: dict[str, ports.Port] = {}
        """Set aside from a pin of rank 0 until its launch."""
        self._supervisors: dict[str, Supervisor] = {}
        self._tidying = WeakValueDictionary[str, asyncio.Event]()
        """A restart waits until nothing more is done to the log of the run before."""
        self._prestarted: dict[str, tuple[Launched, ExitStack]] = {}
        """The processes that await their launch, and what they hold."""
        self._devices: dict[str, tuple[str, ...]] = {}
        """The GPUs of every start that runs and has any."""
        self._book = PinBook(self._new_keeper, tasks)
        self._serverless: dict[str, ExitStack] = {}
        """What each running start holds that is only an entry in the book."""
        self._pins_before: dict[str, tuple[Start, Keeper]] = {}
        """Those that earlier agents left with a keeper of their own."""
        self.can_hold_reads = can_hold()
        self._books_before: list[Keeper] = []
        self._found: list[tuple[Keeper, Launched]] = []
        self._owner = processes.owner_of(config.credentials)
        self._survivors = processes.survivors(root, self._owner)
        processes.refuse_outdated(root, self._survivors)
        seen = set()
        for session, (pid, record_number) in self._survivors.keepers.items():
            with suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                self._inherit(Keeper.find(pid, record_number))
                seen.add(session)
        processes.refuse_unseen(root, seen)
        for keeper in self._books_before:
            self._book.inherit(keeper)
        kept = [launched for _, launched in self._found]
        self._orphans = _noted_daemons(root / layout.LOGS, {launched.start.name for launched in kept})
        """Starts whose keeper has gone, and for which a daemon may still run something."""
        self._has_booted = False
        self.logs = ServerLogs(
            root / layout.LOGS,
            layout.DiskBudget.of_cap(config.disk_bytes).logs_bytes,
            {launched.start.name: launched.log_bytes for launched in (*kept, *self._orphans)},
        )

    async def boot(self) -> None:
        """Tells the state machine of the servers that earlier agents left."""
        self._tasks.create_task(self._host.track())
        self._tasks.create_task(self._watcher.watch())
        found = [(keeper, launched, self._hold_again(launched)) for keeper, launched in self._found]
        entries = self._book.entries.values()
        serverless = [
            (json.decode(each.content, type=Launched), each.unconfirmed) for each in entries if each.runs
        ]
        for launched, _ in serverless:
            self._run_serverless(launched.start.name, self._hold_again(launched))
        ending = {each.start.name: self._end_orphan(each, self._hold_again(each)) for each in self._orphans}
        strays = self._survivors.starts.keys() - {launched.start.name for _, launched in self._found}
        ending |= {start_id: self._kill_strays(start_id) for start_id in strays - ending.keys()}
        if ending:
            await asyncio.wait(map(self._tasks.create_task, ending.values()), timeout=_STRAYS_WAIT_S)
        await in_thread("look-up", self.gpus.learn_names, self._busy_devices())
        supervisors = [self._supervisor(keeper, launched) for keeper, launched, _ in found]
        await asyncio.gather(*(supervisor.first_probe() for supervisor in supervisors))
        adopted = []
        for supervisor, (keeper, launched, held) in zip(supervisors, found, strict=True):
            log.info("adopted the server of %s", launched.start.name)
            self._supervise(supervisor, keeper, launched, held)
            if supervisor.awaits_launch:
                continue
            notes, start = keeper.notes, launched.start
            start = replace(start, spec=start.spec.of_copy(notes.serves)) if notes.serves else start
            unconfirmed = not notes.has_served if notes.unconfirmed is None else notes.unconfirmed
            facts = *self._facts(launched), supervisor.trouble, unconfirmed
            adopted.append(events.Adoption(start, *facts, supervisor.loads.found(), launched.holds_reads))
        trouble = daemon_not_stopped("its keeper has gone")
        adopted += [events.Adoption(each.start, None, inf, trouble=trouble) for each in self._orphans]
        adopted += [events.Adoption(each.start, *self._facts(each), None, owed) for each, owed in serverless]
        pins = {name: start for name, (start, _) in self._pins_before.items()}
        for name, entry in self._book.entries.items():
            pins |= {} if entry.runs else {name: json.decode(entry.content, type=Start)}
        prestarted = tuple(launched.start for launched, _ in self._prestarted.values())
        self._emit(events.Booted(tuple(adopted), self.logs.earlier_exits, tuple(pins.values()), prestarted))
        for launched, _ in serverless:
            self._emit(events.ServerReady(launched.start.name))
        self._has_booted = True
        self._tasks.create_task(self._review_caches(trim=True))

    def prepare(self, start: Start, soon: bool) -> None:
        """Starts the keeper now, so that its own start-up overlaps the fetch or the re-read."""
        if self._may_have_spare(start):
            delay_s = 0 if soon else random.uniform(*PREPARE_AFTER_S)
            self._spares[start.name] = asyncio.get_running_loop().call_later(
                delay_s, self._prepare, start.name
            )

    def record_pin(self, start: Start) -> None:
        """Records a pin in a keeper's memory: its own if it is among the few that are started ahead."""
        with suppress(OSError):  # The start then fails if this agent dies before the launch.
            self._void_pin(start.name)
            if (keeper := self._take_spare(start.name)) or self._may_have_spare(start):
                keeper = self._spares[start.name] = keeper or self._new_keeper()
                keeper.record(json.encode(start))
            else:
                self._book.put(start.name, Entry(json.encode(start)))
        if start.member:
            self._emit(events.MeetingChosen(start.name, start.attempt, self._meeting(start)))

    def prepare_launch(self, start: Start) -> None:
        self._prepare_then(start, lambda failure: self._emit(events.LaunchPrepared(start.name, failure)))

    def begin_prestart(self, start: Start) -> None:
        def begin(failure: Reason | None) -> None:
            try:
                if not failure:
                    self._launch(start, None, False, False)
            except (WeightlineError, OSError) as error:
                failure = self._failed_launch(start, error)
            if failure:
                self._drop_preparation(start.name)
                self._emit(events.PrestartEnded(start.name, failure))

        self._prepare_then(start, begin)

    def end_prestart(self, start_id: str) -> None:
        """It has nothing to finish, and another start may be waiting for its GPUs."""
        if start_id in self._prestarted:
            self.kill(start_id)
        else:
            self._drop_preparation(start_id)
            self._emit(events.PrestartEnded(start_id, TOLD_TO_STOP))

    def discard(self, start_id: str) -> None:
        self._drop_preparation(start_id)
        self._void_pin(start_id)
        self._release_head_port(start_id)
        if keeper := self._take_spare(start_id):
            self._dismiss(keeper)

    def launch(self, start: Start, manifest: Manifest, is_staged: bool, unconfirmed: bool = False) -> None:
        """Launches a prepared start at once, since its copies have only just been checked.

        `is_staged` says that the main version's write-back has not ended. If the copies are `unconfirmed`,
        direct reads wait for `release_reads`, where the runtime and this kernel allow for that.
        """
        try:
            if start.name in self._prestarted:
                launched = self._launch_prestarted(start, manifest, is_staged, unconfirmed)
            else:
                launched = self._launch(start, manifest, is_staged, unconfirmed)
        except (WeightlineError, OSError) as error:
            self.discard(start.name)
            self._emit(events.ServerExited(start.name, self._failed_launch(start, error)))
        else:
            self._emit(events.ServerLaunched(start.name, *self._facts(launched), launched.holds_reads))
            if start.name in self._serverless:
                self._emit(events.ServerReady(start.name))

    def release_reads(self, start_id: str, load: LoadKey | None = None) -> None:
        """Says that the disk beneath the start's copies, or the load's, has been read, and is right."""
        if supervisor := self._supervisors.get(start_id):
            supervisor.loads.release_reads(load) if load else supervisor.note_unconfirmed(False)
        elif (entry := self._book.entries.get(start_id)) and entry.unconfirmed:
            with suppress(OSError):  # The next agent then reads the disk once more.
                self._book.put(start_id, entry._replace(unconfirmed=False))

    def pause(self, start_id: str, load: LoadKey | None = None) -> None:
        """Until `release_reads`."""
        if supervisor := self._supervisors.get(start_id):
            supervisor.pause(load)

    def stop(self, start_id: str, reason: Reason | None = None) -> None:
        if supervisor := self._supervisors.get(start_id):
            supervisor.stop(reason)
        elif held := self._serverless.pop(start_id, None):
            held.close()
            self._emit(events.ServerExited(start_id, reason or TOLD_TO_STOP))

    def kill(self, start_id: str) -> None:
        if supervisor := self._supervisors.get(start_id):
            supervisor.kill()

    def move_load(self, order: MoveLoad, manifest: Manifest | None = None) -> None:
        """Its copy must stay pinned until the load has gone. The built-in hooks need the manifest."""
        if supervisor := self._supervisors.get(order.start_id):
            supervisor.loads.move(order, manifest)
        else:
            self._emit(
                events.LoadMoved(order.start_id, cannot_load(order.wanted, "it has no running server"))
            )

    def forget_load(self, start_id: str, load: LoadKey) -> None:
        if supervisor := self._supervisors.get(start_id):
            supervisor.loads.forget(load)

    def _inherit(self, keeper: Keeper) -> None:
        match keeper.read():
            case LaunchSpec() as launch_spec:
                self._found.append(
                    (keeper, json.decode(keeper.notes.launched or launch_spec.adoption, type=Launched))
                )
            case bytes(content) if content == PIN_BOOK:
                self._books_before.append(keeper)
            case bytes(pin):
                start = json.decode(pin, type=Start)
                self._void_pin(start.name)
                self._pins_before[start.name] = start, keeper
            case None:
                self._tasks.create_task(keeper.close())

    def _hold_again(self, launched: Launched) -> ExitStack:
        held = ExitStack()
        for number in filter(None, (launched.port, launched.head_port)):
            with suppress(OSError):
                held.callback(ports.Port(number).release)
        self._hold_devices(launched.start.name, self.gpus.as_busy(launched.devices, launched.by_bus), held)
        if launched.cache_dir:
            self._hold_cache(launched.cache_dir, held)
        return held

    async def _end_orphan(self, launched: Launched, held: ExitStack) -> None:
        start_id = launched.start.name

        def report(reason: Reason) -> None:
            if self._has_booted:
                self._emit(events.ServerTrouble(start_id, reason))

        with held:
            await processes.kill_strays(self._root, start_id)
            if launched.clean_up:
                await clean_up(launched.clean_up, self.logs.files(start_id), report)
        self._orphans.remove(launched)
        if self._has_booted:
            self._emit(events.ServerExited(start_id, KEEPER_KILLED))
        await self.logs.retire(start_id)

    async def _kill_strays(self, start_id: str) -> None:
        with ExitStack() as held:
            devices = tuple(self._survivors.starts[start_id].split(","))
            self._hold_devices(start_id, self.gpus.as_busy(devices, by_bus=False), held)
            await processes.kill_strays(self._root, start_id)

    def _void_pin(self, start_id: str) -> None:
        """Wherever it is recorded, other than with this agent's keeper for that start."""
        self._book.drop(start_id)
        self._void_earlier_keeper(start_id)

    def _void_earlier_keeper(self, start_id: str) -> None:
        if found := self._pins_before.pop(start_id, None):
            found[1].void()
            self._tasks.create_task(found[1].close())

    def _meeting(self, start: Start) -> Meeting | Reason:
        """The port is chosen at the pin, since every member must know it at its launch."""
        if start.rank:
            return Meeting(self._config.host)
        self._release_head_port(start.name)
        try:
            port = self._head_ports[start.name] = ports.Port.choose()
        except (WeightlineError, OSError) as error:
            return _cannot_launch(error)
        return Meeting(self._config.host, port.number)

    def _release_head_port(self, start_id: str) -> None:
        if port := self._head_ports.pop(start_id, None):
            port.release()

    def _hold_head_port(self, start: Start, held: ExitStack) -> int:
        port = self._head_ports.pop(start.name, None)
        if start.member is None:
            port = ports.Port.choose()
        elif start.rank:
            return start.member.head_port
        elif port is None:  # An earlier agent chose it.
            port = ports.Port(start.member.head_port)
        held.callback(port.release)
        return port.number

    def _may_have_spare(self, start: Start) -> bool:
        name = start.spec.runtime or self._config.default_runtime or ""
        runtime = self._watcher.runtimes.get(name)
        is_prestarted = start.name in self._prestarted or (runtime and runtime.prestart)
        return not (name in PIN_RUNTIMES or is_prestarted) and len(self._spares) < MAX_SPARE_KEEPERS

    def _run_serverless(self, start_id: str, held: ExitStack) -> None:
        self._serverless[start_id] = held
        self.logs.silent.add(start_id)
        held.callback(self.logs.silent.discard, start_id)
        held.callback(self._book.drop, start_id)

    def _prepare(self, start_id: str) -> None:
        del self._spares[start_id]
        with suppress(OSError):
            self._spares[start_id] = self._new_keeper()

    def _new_keeper(self) -> NewKeeper:
        return NewKeeper(self._root, self._owner)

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
        self._tasks.create_task(keeper.close())

    def _runtime_of(self, start: Start) -> tuple[str, Runtime]:
        name = start.spec.runtime or self._config.default_runtime or ""
        if (runtime := self._watcher.runtimes.get(name)) is None:
            raise WeightlineError(Code.UNKNOWN_RUNTIME, f"this machine has no runtime {name!r} now")
        return name, runtime

    def _copies_of(self, start: Start) -> dict[str, str]:
        return {version: mount_of(self._root, version)[1] for version in start.spec.versions}

    def _prepare_then(self, start: Start, then: Callable[[Reason | None], None]) -> None:
        async def prepare() -> None:
            then(await self._prepare_launch(start, preparation))

        preparation = self._preparations[start.name] = _Preparation()
        preparation.task = self._tasks.create_task(prepare())

    def _drop_preparation(self, start_id: str) -> None:
        if preparation := self._preparations.pop(start_id, None):
            preparation.task.cancel()
            preparation.held.close()

    def _failed_launch(self, start: Start, error: WeightlineError | OSError) -> Reason:
        if self.logs.knows(start.name):
            self._tasks.create_task(self.logs.retire(start.name))
        return _cannot_launch(error)

    async def _prepare_launch(self, start: Start, preparation: _Preparation) -> Reason | None:
        if tidied := self._tidying.get(start.name):
            await tidied.wait()
        try:
            name, runtime = self._runtime_of(start)
            if start.endpoint and runtime.prestart and runtime.on_load and runtime.on_load.http:
                log.warning("%s: %s", start.name, _OPEN_WITHOUT_WEIGHTS.message)
                return _OPEN_WITHOUT_WEIGHTS
            if "host" in runtime.placeholders or any(hook.http for hook in runtime.hooks.values()):
                preparation.addresses = await self._host.addresses()
            if "cache_dir" in runtime.placeholders:
                await self._prepare_cache(start, name, runtime, preparation)
        except (WeightlineError, OSError) as error:
            return _cannot_launch(error)
        return None

    def _launch_prestarted(
        self, start: Start, manifest: Manifest, is_staged: bool, unconfirmed: bool
    ) -> Launched:
        launched, held = self._prestarted[start.name]
        if not (supervisor := self._supervisors.get(start.name)):
            raise WeightlineError(Code.SERVER_EXITED, "its prestarted process has just ended")
        launched = self._builder.placed(launched, start, self._hold_head_port(start, held))
        del self._prestarted[start.name]
        self.discard(start.name)  # The pin's record never outlasts the launch.
        supervisor.launch(launched, manifest, is_staged, unconfirmed)
        log.info("launched %s: %s in its prestarted process", start.name, manifest.version)
        return launched

    def _launch(
        self, start: Start, manifest: Manifest | None, is_staged: bool, unconfirmed: bool
    ) -> Launched:
        """Without a manifest, it is a prestart."""
        prepared = self._preparations.pop(start.name)
        with prepared.held as held:
            name, runtime = self._runtime_of(start)
            staged = f"{self._root}/{layout.staged_path(start.spec.copy)}" if is_staged else None
            has = {"host": prepared.addresses.listen, "cache_dir": prepared.cache}
            is_unfit = runtime.prestart == bool(manifest) or (
                staged and runtime.loading is not events.Loading.EARLY
            )
            if is_unfit or not all(has[key] for key in has.keys() & runtime.placeholders):
                raise WeightlineError(Code.UNKNOWN_RUNTIME, f"the runtime {name} has just been changed")
            self._hold_devices(
                start.name, devices := self.gpus.assign(start.gpus, self._busy_devices()), held
            )
            if port := runtime.uses_port and ports.Port.of(start.endpoint):
                held.callback(port.release)
            log_bytes = 0 if name in PIN_RUNTIMES else self.logs.admit(start.name)
            logs = self.logs.files(start.name), log_bytes, self.logs.stale_files
            number = port.number if port else None
            given = Allotment(
                self._copies_of(start),
                devices,
                prepared.addresses.listen,
                number,
                prepared.cache,
                *logs,
                staged,
                self.gpus.by_bus,
                (unconfirmed or bool(runtime.abilities)) and self.can_hold_reads,
                self._hold_head_port(start, held)
                if manifest and (start.member or name not in BUILT_IN)
                else 0,
                prepared.addresses.probe or self._config.host,
            )
            launched, launch_spec = self._builder.draft(start, name, runtime, manifest, given)
            if name in PIN_RUNTIMES:
                self._void_earlier_keeper(start.name)
                self._book.put(start.name, Entry(json.encode(launched), True, unconfirmed))
                self._run_serverless(start.name, held.pop_all())
            elif runtime.prestart:
                (keeper := self._new_keeper()).release(launch_spec)
                (supervisor := self._supervisor(keeper, launched)).note_unconfirmed(False)
                self._supervise(supervisor, keeper, launched, held.pop_all())
            else:
                keeper = self._spares[start.name] = self._take_spare(start.name) or self._new_keeper()
                # The pin is always recorded somewhere, and never outlasts the launch.
                keeper.record(json.encode(start))
                self._void_pin(start.name)
                keeper.release(launch_spec)
                del self._spares[start.name]
                (supervisor := self._supervisor(keeper, launched)).note_unconfirmed(unconfirmed)
                self._supervise(supervisor, keeper, launched, held.pop_all())
        verb = "launched" if manifest else "prestarted"
        log.info("%s %s: %s with the runtime %s", verb, start.name, start.spec.copy, name)
        return launched

    async def _prepare_cache(
        self, start: Start, name: str, runtime: Runtime, preparation: _Preparation
    ) -> None:
        if self._caches.root.is_relative_to(self._root):
            raise WeightlineError(
                Code.BAD_CONFIG, "set the agent's `cache_dir` to a folder outside its `dir`"
            )
        message = f"its cache folder in {self._caches.root} is still being prepared"
        slow = Reason(Code.NOT_READY, message, "filling_cache")
        trouble = events.ServerTrouble(start.name, slow)
        timer = asyncio.get_running_loop().call_later(EXPLAIN_AFTER_S, self._emit, trouble)
        try:
            async with asyncio.timeout(runtime.ready_timeout_s):
                await self._make_cache(start, name, runtime, preparation)
        except TimeoutError:
            raise WeightlineError.of(slow) from None
        finally:
            timer.cancel()

    async def _make_cache(self, start: Start, name: str, runtime: Runtime, preparation: _Preparation) -> None:
        filling = start.spec.with_versions.get(CACHE)
        own = self._caches.folder(name, start.spec.version, filling)
        cache = preparation.cache = await self._caches.unmixed(own)
        self._hold_cache(cache, preparation.held)
        contents = self._copies_of(start).get(filling or "")
        if runtime.inherit_cache and start.cache_from:
            ancestor = self._caches.folder(name, start.cache_from, filling)
            self._caches.bequeath(await self._caches.fit_for(start.spec.version, ancestor), cache)
        await self._caches.prepare(cache, contents)

    async def _review_caches(self, trim: bool) -> None:
        if trim:
            await self._caches.trim()
        heirs = [name for name, runtime in self._watcher.runtimes.items() if runtime.inherit_cache]
        self._emit(events.CachesFound(await in_thread("cache", self._caches.filled, heirs)))

    def _busy_devices(self) -> set[str]:
        return {device for devices in self._devices.values() for device in devices}

    def _hold_devices(self, start_id: str, devices: tuple[str, ...], held: ExitStack) -> None:
        if devices:
            self._devices[start_id] = devices
            held.callback(self._devices.pop, start_id)

    def _hold_cache(self, folder: str, held: ExitStack) -> None:
        self._caches.hold(folder)
        held.callback(self._caches.release, folder)

    def _supervisor(self, keeper: Keeper, launched: Launched) -> Supervisor:
        def emit(event: events.Event) -> None:
            self._emit(event)
            if launched.cache_dir and isinstance(event, events.ServerReady):
                self._tasks.create_task(self._review_caches(trim=False))

        return Supervisor(keeper, launched, self._root, self._host, self.logs, emit)

    def _supervise(self, supervisor: Supervisor, keeper: Keeper, launched: Launched, held: ExitStack) -> None:
        start_id = launched.start.name
        self._supervisors[start_id] = supervisor
        if supervisor.awaits_launch:
            self._prestarted[start_id] = launched, held

        async def until_it_ends() -> None:
            with held:
                reason = await supervisor.run()
                was_needless = supervisor.awaits_launch and reason is KEEPER_KILLED
                if launched.cache_dir and not (keeper.notes.has_served or was_needless):
                    self._caches.doubt(launched.cache_dir)
            del self._supervisors[start_id]
            log.info("%s ended: %s", start_id, reason.message)
            tidied = self._tidying[start_id] = asyncio.Event()
            if not (is_unlaunched := start_id in self._prestarted):
                self._emit(events.ServerExited(start_id, reason))
            await keeper.close()
            await self.logs.retire(start_id)
            tidied.set()
            if is_unlaunched:  # Only now, since its start may begin another process with the same log.
                del self._prestarted[start_id]
                self._emit(events.PrestartEnded(start_id, reason))
            if launched.cache_dir:
                await self._review_caches(trim=True)

        self._tasks.create_task(until_it_ends())

    def _facts(self, launched: Launched) -> tuple[str | None, float, str | None, str | None]:
        """The fields that `ServerLaunched` and `Adoption` share."""
        endpoint = ports.endpoint(self._config.host, launched.port) if launched.port else None
        return endpoint, launched.ready_timeout_s, launched.runtime_digest, launched.cache_dir


def _noted_daemons(logs: Path, kept: set[str]) -> list[Launched]:
    found = []
    for path in sorted(logs.glob(f"*{DAEMON}")):
        try:
            found += [json.decode(path.read_bytes(), type=Launched)] if path.stem not in kept else []
        except DecodeError:
            continue  # Its keeper launches nothing before it has written the whole note.
        except OSError as error:
            message = f"cannot read {path}, which says how to stop a server's container: {error.strerror}"
            raise WeightlineError(Code.BAD_CONFIG, message) from None
    return found


def _cannot_launch(error: WeightlineError | OSError) -> Reason:
    why = error.reason if isinstance(error, WeightlineError) else Reason(Code.SERVER_EXITED, "")
    return Reason(why.code, f"cannot launch the server: {error}", why.cause)
