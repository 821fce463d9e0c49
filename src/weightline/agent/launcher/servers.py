"""Launches, stops and adopts servers, each through its keeper. Nothing here waits for a disk."""

import asyncio
import logging
from collections.abc import Callable, Container
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from io import FileIO
from math import inf
from pathlib import Path
from weakref import WeakValueDictionary

from msgspec import DecodeError, json
from msgspec.structs import replace

from weightline.agent.launcher import ports, processes
from weightline.agent.launcher.caches import Caches
from weightline.agent.launcher.cards import Share
from weightline.agent.launcher.daemons import clean_up, daemon_not_stopped
from weightline.agent.launcher.direct_reads import can_hold
from weightline.agent.launcher.exit_reasons import KEEPER_KILLED, TOLD_TO_STOP
from weightline.agent.launcher.gpus import Gpus
from weightline.agent.launcher.head_ports import HeadPorts
from weightline.agent.launcher.hub_cache import Entries
from weightline.agent.launcher.keeper_handle import Keeper
from weightline.agent.launcher.keeper_record import PIN_BOOK, LaunchSpec, Notes
from weightline.agent.launcher.launch_records import DAEMON
from weightline.agent.launcher.launch_specs import Allotment, Launched, LaunchSpecBuilder, mount_of
from weightline.agent.launcher.pin_records import PinRecords
from weightline.agent.launcher.running_pins import RunningPins
from weightline.agent.launcher.runtimes import BUILT_IN, HUB_CACHE, Runtime, RuntimesWatcher
from weightline.agent.launcher.server_caches import ServerCaches
from weightline.agent.launcher.server_loads import cannot_load
from weightline.agent.launcher.server_logs import ServerLogs
from weightline.agent.launcher.shared_caches import SharedCaches
from weightline.agent.launcher.supervision import EXPLAIN_AFTER_S, Supervisor
from weightline.common.config import AgentConfig
from weightline.common.threads import in_thread
from weightline.policy.agent import events, layout
from weightline.policy.agent.actions import MoveLoad, NoteWishes
from weightline.records.loads import MAIN, LoadKey
from weightline.records.manifests import Manifest
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.reports import Meeting
from weightline.records.shared_caches import Span
from weightline.records.starts import PIN_RUNTIMES, Start
from weightline.records.teams import team_of

log = logging.getLogger(__name__)

_STRAYS_WAIT_S = 3.0
_OPEN_WITHOUT_WEIGHTS = Reason(
    Code.SERVER_EXITED,
    "the server has ended, and is not run again, since routers would reach it before it has its weights",
)
_UNRECORDED = Reason(Code.STALLED, "its agent is still writing the pin to its disk", "slow_disk")


@dataclass
class _Preparation:
    """What a launch needs that may take time to get."""

    task: asyncio.Task[None] = field(init=False)
    held: ExitStack = field(default_factory=ExitStack)
    addresses: ports.Addresses = field(default=ports.Addresses("", ""))
    cache: str | None = None
    kernels: tuple[str, ...] = ()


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
        teams: Callable[[], Container[str]] = tuple,
        hub_entries: Callable[[str], Entries] = lambda _: {},
        shared_caches: SharedCaches | None = None,
    ) -> None:
        self._teams, self._hub_entries = teams, hub_entries
        self._config = config
        self._root = root
        self._builder = builder
        self._watcher = watcher
        self._tasks = tasks
        self._emit = emit
        self.gpus = Gpus(config)
        note = None if config.pods_socket else Path(config.credentials, "own-address")
        self._host = ports.ServerNetwork(config.host, config.listen_peer is not None, note)
        self._caches = ServerCaches(
            Caches(builder.caches, config.cache_bytes), root, watcher, emit, shared_caches
        )
        self._preparations: dict[str, _Preparation] = {}
        self._head_ports = HeadPorts(config.host)
        self._supervisors: dict[str, Supervisor] = {}
        self._tidying = WeakValueDictionary[str, asyncio.Event]()
        """A restart waits until nothing more is done to the log of the run before."""
        self._prestarted: dict[str, tuple[Launched, ExitStack]] = {}
        """The processes that await their launch, and what they hold."""
        owner = processes.owner_of(config.credentials)
        self._pins = PinRecords(root, owner, tasks, self._needs_keeper)
        self._book = self._pins.book
        self._serverless: dict[str, ExitStack] = {}
        """What each running start holds that is only an entry in the book."""
        self._running_pins = RunningPins(Path(config.credentials))
        self.can_hold_reads = can_hold()
        self._books_before: list[Keeper] = []
        self._found: list[tuple[Keeper, Launched]] = []
        self._survivors = processes.survivors(root, owner)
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
        serverless = await self._find_serverless()
        for launched, _ in serverless:
            self._run_serverless(launched.start.name, self._hold_again(launched))
        ending = {each.start.name: self._end_orphan(each, self._hold_again(each)) for each in self._orphans}
        strays = self._survivors.starts.keys() - {launched.start.name for _, launched in self._found}
        ending |= {start_id: self._kill_strays(start_id) for start_id in strays - ending.keys()}
        if ending:
            await asyncio.wait(map(self._tasks.create_task, ending.values()), timeout=_STRAYS_WAIT_S)
        supervisors = [self._supervisor(keeper, launched) for keeper, launched, _ in found]
        await asyncio.gather(*(supervisor.first_probe() for supervisor in supervisors))
        adopted = []
        for supervisor, (keeper, launched, held) in zip(supervisors, found, strict=True):
            log.info("adopted the server of %s", launched.start.name)
            self._supervise(supervisor, keeper, launched, held)
            if supervisor.awaits_launch:
                continue
            supervisor.pause_if_untied()
            notes, start = keeper.notes, launched.start
            start = replace(start, spec=start.spec.of_copy(notes.serves)) if notes.serves else start
            unconfirmed = not notes.has_served if notes.unconfirmed is None else notes.unconfirmed
            facts = *self._facts(launched), supervisor.trouble, unconfirmed
            adoption = events.Adoption(
                start, *facts, supervisor.loads.found(), launched.reading, ports=launched.ports
            )
            adopted.append(supervisor.with_wishes(adoption))
        trouble = daemon_not_stopped("its keeper has gone")
        adopted += [events.Adoption(each.start, None, inf, trouble=trouble) for each in self._orphans]
        adopted += [events.Adoption(each.start, *self._facts(each), None, owed) for each, owed in serverless]
        prestarted = tuple(launched.start for launched, _ in self._prestarted.values())
        self._emit(events.Booted(tuple(adopted), self.logs.earlier_exits, self._pins.inherited(), prestarted))
        for launched, _ in serverless:
            self._emit(events.ServerReady(launched.start.name))
        self._has_booted = True
        self._tasks.create_task(self._caches.review(trim=True))

    def prepare(self, start: Start, soon: bool, fetch_s: float = 0.0) -> None:
        self._pins.prepare(start, soon, fetch_s)

    def record_pin(self, start: Start) -> None:
        self._pins.record(start)
        if start.member:
            try:
                outcome: Meeting | Reason = self._head_ports.meeting(start)
            except (WeightlineError, OSError) as error:
                outcome = _cannot_launch(error)
            self._emit(events.MeetingChosen(start.name, start.attempt, outcome))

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
        self._head_ports.release(start_id)
        self._pins.discard(start_id)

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
            if self._prestarted.pop(start.name, None):
                self._supervisors[start.name].abandon(_cannot_launch(error))
            else:
                self._emit(events.ServerExited(start.name, self._failed_launch(start, error)))
        else:
            self._emit(
                events.ServerLaunched(start.name, *self._facts(launched), launched.reading, launched.ports)
            )
            if start.name in self._serverless:
                self._tasks.create_task(self._offer_serverless(launched))

    def release_reads(self, start_id: str, load: LoadKey | None = None) -> None:
        """Says that the disk beneath the start's copies, or the load's, has been read, and is right."""
        if supervisor := self._supervisors.get(start_id):
            supervisor.loads.release_reads(load) if load else supervisor.note_unconfirmed(False)
        elif (entry := self._book.entries.get(start_id)) and entry.unconfirmed:
            with suppress(OSError):  # The next agent then reads the disk once more.
                self._book.put(start_id, entry._replace(unconfirmed=False))

    def tie(self, start_id: str, load: LoadKey | None = None) -> tuple[FileIO, bytes] | None:
        """Once nobody has the file open the server is paused, unless the note has been written to it."""
        return supervisor.tie(load) if (supervisor := self._supervisors.get(start_id)) else None

    def pause(self, start_id: str, load: LoadKey | None = None) -> None:
        """Until `release_reads`."""
        if supervisor := self._supervisors.get(start_id):
            supervisor.pause(load)

    def stop(self, start_id: str, reason: Reason | None = None) -> None:
        if supervisor := self._supervisors.get(start_id):
            supervisor.stop(reason)
        elif held := self._serverless.pop(start_id, None):
            held.close()
            self._tasks.create_task(self._end_serverless(start_id, reason or TOLD_TO_STOP))

    async def read_cache(self, start_id: str, spans: tuple[Span, ...]) -> bytes:
        server = self._supervisors.get(start_id)
        return await self._caches.read(server.loads.launched.cache_dir if server else None, spans)

    def models_folders(self) -> list[str]:
        return [folder for each in self._supervisors.values() if (folder := each.models_folder)]

    def kill(self, start_id: str, is_standby: bool = False) -> None:
        if supervisor := self._supervisors.get(start_id):
            supervisor.kill(is_standby)

    def move_load(self, order: MoveLoad, manifest: Manifest | None = None) -> None:
        """Its copy must stay pinned until the load has gone. The built-in hooks need the manifest."""
        if supervisor := self._supervisors.get(order.start_id):
            supervisor.loads.move(order, manifest)
            self._caches.follow(supervisor.loads.launched, supervisor.notes)
            if order.wanted.name == MAIN:
                self._caches.note_reloads(each.loads for each in self._supervisors.values())
        else:
            self._emit(
                events.LoadMoved(order.start_id, cannot_load(order.wanted, "it has no running server"))
            )

    def follow_head(self, start_id: str, load: LoadKey) -> None:
        if supervisor := self._supervisors.get(start_id):
            supervisor.loads.follow_head(load)

    def forget_load(self, start_id: str, load: LoadKey) -> None:
        if supervisor := self._supervisors.get(start_id):
            supervisor.loads.forget(load)

    def note_wishes(self, order: NoteWishes) -> None:
        if supervisor := self._supervisors.get(order.start_id):
            supervisor.note_wishes(order)

    def _inherit(self, keeper: Keeper) -> None:
        match keeper.read():
            case LaunchSpec() as launch_spec:
                self._found.append((keeper, Launched.decode(keeper.notes.launched or launch_spec.adoption)))
            case bytes(content) if content == PIN_BOOK:
                self._books_before.append(keeper)
            case bytes(pin):
                self._pins.inherit(json.decode(pin, type=Start), keeper)
            case None:
                self._tasks.create_task(keeper.close())

    def _hold_again(self, launched: Launched) -> ExitStack:
        held = ExitStack()
        for number in filter(None, (launched.port, launched.head_port, *launched.ports.values())):
            with suppress(OSError):
                ports.Port.hold(number, held)
        self.gpus.hold(launched.start.name, self.gpus.as_busy(launched.devices, launched.by_bus), held)
        self._caches.hold_again(launched, held)
        return held

    async def _end_orphan(self, launched: Launched, held: ExitStack) -> None:
        start_id = launched.start.name

        def report(reason: Reason) -> None:
            if self._has_booted:
                self._emit(events.ServerTrouble(start_id, reason))

        with held:
            await processes.kill_strays(self._root, start_id)
            (notes := Notes()).has_served = True  # It may have, and its keeper can no longer say.
            await clean_up(launched, notes, self._present_runtime, self.logs.files(start_id), report)
        self._orphans.remove(launched)
        if self._has_booted:
            self._emit(events.ServerExited(start_id, KEEPER_KILLED))
        await self.logs.retire(start_id)

    async def _kill_strays(self, start_id: str) -> None:
        with ExitStack() as held:
            devices = tuple(self._survivors.starts[start_id].split(","))
            self.gpus.hold(start_id, self.gpus.as_busy(devices, by_bus=False), held)
            await processes.kill_strays(self._root, start_id)

    def _needs_keeper(self, start: Start) -> bool:
        name = start.spec.runtime or self._config.default_runtime or ""
        runtime = self._present_runtime(start)
        is_prestarted = start.name in self._prestarted or (runtime and runtime.prestart)
        return not (name in PIN_RUNTIMES or is_prestarted)

    async def _find_serverless(self) -> list[tuple[Launched, bool]]:
        """With whether each is unconfirmed. Whichever of its two records is missing is made again."""
        saved = {each.start.name: (each, False) for each in await in_thread("pins", self._running_pins.load)}
        booked = {
            name: (json.decode(entry.content, type=Launched), entry.unconfirmed)
            for name, entry in self._book.entries.items()
            if entry.runs
        }
        for name, (launched, _) in (found := saved | booked).items():
            try:
                if name not in booked:
                    self._pins.launch_serverless(launched, False)
                elif name not in saved:
                    await self._running_pins.add(launched)
            except OSError as error:
                log.warning("cannot record the pin of %s again: %s", name, error)
        return [*found.values()]

    async def _offer_serverless(self, launched: Launched) -> None:
        start_id = launched.start.name
        slow = events.ServerTrouble(start_id, _UNRECORDED)
        explaining = asyncio.get_running_loop().call_later(EXPLAIN_AFTER_S, self._emit, slow)
        try:
            await self._running_pins.add(launched)
        except OSError as error:
            reason = Reason(Code.DISK_ERROR, f"cannot record the pin beside the agent's credentials: {error}")
            self._emit(events.ServerTrouble(start_id, reason, fatal=True))
        else:
            if explaining.when() <= asyncio.get_running_loop().time():
                self._emit(events.ServerTrouble(start_id, None))
            self._emit(events.ServerReady(start_id))
        finally:
            explaining.cancel()

    async def _end_serverless(self, start_id: str, reason: Reason) -> None:
        removing = self._tasks.create_task(self._running_pins.remove(start_id))
        await asyncio.wait([removing], timeout=EXPLAIN_AFTER_S)
        self._emit(events.ServerExited(start_id, reason))

    def _run_serverless(self, start_id: str, held: ExitStack) -> None:
        self._serverless[start_id] = held
        self.logs.silent.add(start_id)
        held.callback(self.logs.silent.discard, start_id)
        held.callback(self._book.drop, start_id)

    def _runtime_of(self, start: Start) -> tuple[str, Runtime]:
        name = start.spec.runtime or self._config.default_runtime or ""
        if (runtime := self._watcher.runtimes.get(name)) is None:
            raise WeightlineError(Code.UNKNOWN_RUNTIME, f"this machine has no runtime {name!r} now")
        return name, runtime

    def _present_runtime(self, start: Start) -> Runtime | None:
        return self._watcher.runtimes.get(start.spec.runtime or self._config.default_runtime or "")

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
            if start.endpoint and runtime.prestart:
                log.warning("%s: %s", start.name, _OPEN_WITHOUT_WEIGHTS.message)
                return _OPEN_WITHOUT_WEIGHTS
            if "host" in runtime.placeholders or any(hook.http for hook in runtime.hooks.values()):
                preparation.addresses = await self._host.addresses()
            if start.gpus and name not in BUILT_IN and self.gpus.cards.is_outdated:
                await in_thread("look-up", self.gpus.cards.look)
            team = team_of(start, self._teams())
            preparation.cache, preparation.kernels = await self._caches.prepare(
                start, team, name, runtime, preparation.held
            )
        except (WeightlineError, OSError) as error:
            return _cannot_launch(error)
        return None

    def _launch_prestarted(
        self, start: Start, manifest: Manifest, is_staged: bool, unconfirmed: bool
    ) -> Launched:
        launched, held = self._prestarted[start.name]
        launched = self._builder.placed(launched, start, self._head_ports.hold(start, held))
        del self._prestarted[start.name]
        self.discard(start.name)  # The pin's record never outlasts the launch.
        (supervisor := self._supervisors[start.name]).launch(launched, manifest, is_staged, unconfirmed)
        self._caches.follow(launched, supervisor.notes)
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
            self.gpus.hold(start.name, devices := self.gpus.assign(start.gpus, self.gpus.busy), held)
            before = int(start.endpoint.rpartition(":")[2]) if start.endpoint else None
            number = ports.Port.hold(before, held) if runtime.uses_port else None
            further = {key: ports.Port.hold(start.ports.get(key), held) for key in runtime.further_ports}
            log_bytes = 0 if name in PIN_RUNTIMES else self.logs.admit(start.name)
            logs = self.logs.files(start.name), log_bytes, self.logs.stale_files
            copies = start.spec.copy, *start.spec.with_versions.values()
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
                self._head_ports.hold(start, held)
                if manifest and (start.member or name not in BUILT_IN)
                else 0,
                prepared.addresses.probe or self._config.host,
                runtime.reading(self.can_hold_reads),
                prepared.kernels,
                further,
                [*map(self._hub_entries, copies)] if HUB_CACHE in runtime.placeholders else None,
                Share(None, devices) if name in BUILT_IN else self.gpus.cards.share(devices),
            )
            launched, launch_spec = self._builder.draft(start, name, runtime, manifest, given)
            if name in PIN_RUNTIMES:
                self._pins.launch_serverless(launched, unconfirmed)
                self._run_serverless(start.name, held.pop_all())
            elif runtime.prestart:
                (keeper := self._pins.new_keeper()).release(launch_spec)
                (supervisor := self._supervisor(keeper, launched)).note_unconfirmed(False)
                self._supervise(supervisor, keeper, launched, held.pop_all())
            else:
                keeper = self._pins.launch(start, launch_spec)
                (supervisor := self._supervisor(keeper, launched)).note_unconfirmed(unconfirmed)
                self._supervise(supervisor, keeper, launched, held.pop_all())
        verb = "launched" if manifest else "prestarted"
        log.info("%s %s: %s with the runtime %s", verb, start.name, start.spec.copy, name)
        return launched

    def _supervisor(self, keeper: Keeper, launched: Launched) -> Supervisor:
        def emit(event: events.Event) -> None:
            if launched.cache_dir and isinstance(event, events.ServerReady | events.Prestarted):
                keeper.read()
                self._caches.follow(launched, keeper.notes)
                self._tasks.create_task(self._caches.review(trim=False, used=launched.cache_dir))
            self._emit(event)

        self._caches.follow(launched, keeper.notes)
        return Supervisor(keeper, launched, self._root, self._host, self.logs, emit, self._hub_entries)

    def _supervise(self, supervisor: Supervisor, keeper: Keeper, launched: Launched, held: ExitStack) -> None:
        start_id = launched.start.name
        self._supervisors[start_id] = supervisor
        self._caches.note_reloads([supervisor.loads])
        if supervisor.awaits_launch:
            self._prestarted[start_id] = launched, held

        async def until_it_ends() -> None:
            with held:
                reason = await supervisor.run(self._present_runtime)
                was_needless = supervisor.gives_way or (supervisor.awaits_launch and reason is KEEPER_KILLED)
                self._caches.ended(launched, keeper.notes, was_needless)
            del self._supervisors[start_id]
            log.info("%s ended: %s", start_id, reason.message)
            tidied = self._tidying[start_id] = asyncio.Event()
            if self._prestarted.pop(start_id, None):
                self._emit(events.PrestartEnded(start_id, reason))
            else:
                self._emit(events.ServerExited(start_id, reason))
                if keeper.notes.stop_reason:
                    # The notes go with the keeper, and this agent may die before a controller hears it.
                    await self.logs.keep_reason(start_id, keeper.notes.stop_reason)
            await keeper.close()
            await self.logs.retire(start_id)
            tidied.set()
            if launched.cache_dir:
                await self._caches.review(trim=True, used=launched.cache_dir)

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
