"""The agent process: it connects the state machine to the disk, the servers and the controllers."""

import asyncio
import gc
import logging
import os
import time
from collections.abc import Iterator
from contextlib import AsyncExitStack, contextmanager, suppress
from pathlib import Path
from random import Random

from msgspec.structs import replace

from weightline.agent import kept, kernel, metrics, proofs
from weightline.agent.deadline_files import DeadlineFiles
from weightline.agent.host import default_memory_bytes, hardware_facts, hardware_id, host_id
from weightline.agent.launcher.launch_specs import LaunchSpecBuilder
from weightline.agent.launcher.processes import has_servers
from weightline.agent.launcher.runtimes import RuntimesWatcher
from weightline.agent.launcher.servers import Servers
from weightline.agent.launcher.shared_caches import SharedCaches
from weightline.agent.passages import Passages
from weightline.agent.pods.service import PodService
from weightline.agent.store import directory
from weightline.agent.store.confirming import Confirmations
from weightline.agent.store.disk import Disk
from weightline.agent.store.served_files import outside_store
from weightline.agent.store.sharing import SharedCap
from weightline.agent.store.storage import Storage
from weightline.common.config import AgentConfig
from weightline.common.node import announce_ready, run_until_stopped
from weightline.common.pacing import Paced
from weightline.common.threads import in_thread, poll
from weightline.common.waiting import within
from weightline.net.network import HOST_NETWORK, Network
from weightline.net.pki.identity import Credentials
from weightline.policy.agent import AgentSettings, AgentState, actions, events, layout
from weightline.policy.agent.machine import ROUTINE
from weightline.policy.agent.restarts import AWAY_AFTER_S
from weightline.policy.agent.verifier import STANDSTILL_S
from weightline.protocol import messages
from weightline.protocol.controller_connection import ControllerConnection
from weightline.protocol.known_controllers import KnownControllers
from weightline.records.guidance import Guidance
from weightline.records.levels import LEVEL
from weightline.records.machines import MachineSpec
from weightline.records.names import version_of
from weightline.records.orders import Orders
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.transfer.codec import FloatCodec
from weightline.transfer.origin_reader import start_origin_client
from weightline.transfer.service import Transfers

log = logging.getLogger(__name__)

USUAL_DESCRIPTORS = 4096
TRIM_EVERY_S = 10.0
LOOK_AT_DISK_EVERY_S = 1.0
IDLE_TICK_S = 2.0
REST_AFTER_STEP, REST_AFTER_REPORT = 3, 10
"""As multiples of their own time, which grows with the machine's starts. A report costs controllers more."""


def run(config: AgentConfig, config_file: Path | None = None, network: Network = HOST_NETWORK) -> None:
    """Returns on SIGTERM or SIGINT, and leaves the servers running for the next agent to adopt."""
    kernel.make_room_for_descriptors(USUAL_DESCRIPTORS)
    start_origin_client()
    run_until_stopped(config.name, lambda: _serve(config, config_file, network))


async def _serve(config: AgentConfig, config_file: Path | None, network: Network) -> None:
    watcher = RuntimesWatcher(config.runtimes_file)
    if config.default_runtime and config.default_runtime not in watcher.runtimes:
        message = f"the default runtime {config.default_runtime} is none of {', '.join(watcher.runtimes)}"
        raise WeightlineError(Code.BAD_CONFIG, message)
    home = directory.Directory(config.dir, has_servers)
    gc.freeze()
    # Orders with thousands of starts would set off a collection every few hundred objects.
    gc.set_threshold(20_000)
    async with AsyncExitStack() as cleanup, asyncio.TaskGroup() as tasks:
        await Agent(config, home, config_file, watcher, tasks, network).start(cleanup)
        announce_ready()
        # Or an idle agent would keep the memory of its busiest fetch.
        while True:
            await asyncio.sleep(TRIM_EVERY_S)
            gc.collect(1)
            kernel.trim_heap()


class Agent:
    """Feeds events to the state machine and performs its actions. Nothing in it waits for the disk."""

    def __init__(
        self,
        config: AgentConfig,
        home: directory.Directory,
        config_file: Path | None,
        watcher: RuntimesWatcher,
        tasks: asyncio.TaskGroup,
        network: Network = HOST_NETWORK,
    ) -> None:
        root = home.root
        fill = config.disk_fill
        self._cap = (
            SharedCap(root, config.disk_bytes, fill) if fill else directory.Cap(root, config.disk_bytes)
        )
        self._config = config = replace(config, disk_bytes=self._cap.bytes)
        self._root = root
        self._watcher = watcher
        self._tasks = tasks
        self._clock_offset = time.time() - time.monotonic()
        self._events: list[events.Event] = []
        self._steps, self._reports = (
            Paced(self._step, REST_AFTER_STEP),
            Paced(self._report, REST_AFTER_REPORT),
        )
        self._handling = False
        self._idle_until = 0.0
        """Until then a Tick that brings no news is skipped. Any other event ends that."""
        self._credentials = Credentials(config.credentials)
        self._known = KnownControllers.load(self._credentials)
        self._saving = asyncio.Lock()
        self._unsaved = False
        copies_dir = str(root / layout.COPIES)
        memory = default_memory_bytes() if config.memory_bytes is None else config.memory_bytes
        self._state = AgentState(
            AgentSettings(
                config.name,
                config.disk_bytes,
                copies_dir,
                config.scrub_period_s,
                memory,
                config.disk_bytes_per_s,
                config.default_runtime,
            )
        )
        self._transfers = Transfers(config, network, FloatCodec())
        self._transfers.on_damage = lambda digest: self._emit(events.DamageSuspected(digest))
        soon = asyncio.get_running_loop().call_soon_threadsafe
        self._transfers.context.stores.on_lost = lambda sha256: soon(self._store_lacked, sha256)
        # An import is not held to the link's rate.
        disk = Disk(
            home, None if config.import_dirs else config.link_bytes_per_s or float("inf"), config.memory_dir
        )
        self._storage = Storage(config, disk, self._transfers, tasks, self._emit)
        reader = self._transfers.context.origin_reader
        self._servers = Servers(
            config,
            root,
            LaunchSpecBuilder(
                config, root, config_file, lambda: [each.bucket.access for each in reader.stores.every]
            ),
            watcher,
            tasks,
            self._emit,
            self._state.holdings.teams,
            self._state.holdings.hub_entries,
            SharedCaches(self._state.holdings.shared_cache, reader.stores, reader.submit, config.cache_bytes),
        )
        self._pods = PodService(root, self._state, tasks, self._emit, config.memory_dir)
        remembered = self._known.addresses or directory.known_controllers(root)
        controllers = list(dict.fromkeys((*config.controllers, *remembered)))
        context = self._credentials.client_context()
        self._link = ControllerConnection(
            controllers, context, network, self._spec(), self._hear, Random(), self._tick
        )
        self._link.barred.update(self._known.barred)
        self._transfers.context.has_leader = lambda: self._link.orders_age_s < AWAY_AFTER_S
        self._passages = Passages(self._send_if_upgraded)
        self._confirmations = Confirmations(
            self._transfers.context.origin_reader, self._link.send, self._emit
        )

    async def start(self, cleanup: AsyncExitStack) -> None:
        config = self._config
        # Until a controller has said who was forgotten, also while this agent was away.
        self._transfers.context.knows_revoked = False
        await self._transfers.start()
        cleanup.push_async_callback(self._transfers.close)
        gateway = config.gateway and (config.listen_gateway or config.gateway)
        self._visits = self._transfers.open_border(gateway, self._passages.ask)
        if config.metrics_address:
            try:
                cleanup.callback((await metrics.serve(config.metrics_address, self._samples)).close)
            except WeightlineError as error:
                raise WeightlineError(Code.BAD_CONFIG, f"{error}; change `metrics_address`") from None
        if config.pods_socket:
            await self._pods.boot()
        await self._servers.boot()
        if config.pods_socket:
            cleanup.callback((await self._pods.listen(config.pods_socket)).close)
        self._announce_runtimes()
        if (versions := kept.load(self._credentials.folder)) is not None:
            self._emit(events.KeptBefore(versions))
        self._tasks.create_task(kept.keep_saved(self._credentials.folder, lambda: self._state.kept))
        self._link.proofs = proofs.load(self._credentials.folder)
        self._tasks.create_task(proofs.keep_saved(self._credentials.folder, lambda: self._link.proofs))
        self._follow_deadline_files()
        self._tasks.create_task(self._storage.run())
        self._tasks.create_task(self._storage.watch_memory())
        self._tasks.create_task(self._storage.watch_foreign_files())
        self._tasks.create_task(self._storage.watch_drive())
        self._tasks.create_task(self._watch_disk())
        self._tasks.create_task(self._scrub_served_files())
        self._tasks.create_task(self._link.run())

    def _follow_deadline_files(self) -> None:
        known, offset = self._state.deadlines, self._clock_offset
        files = DeadlineFiles(
            self._credentials.folder,
            lambda found, was_ordered: self._emit(events.DeadlineFound(found.shifted(offset), was_ordered)),
        )
        self._tasks.create_task(
            files.follow(lambda: (own := known.ordered) and own.shifted(-offset), known.unheard.__contains__)
        )

    def _store_lacked(self, sha256: str) -> None:
        self._confirmations.doubt(sha256)
        self._emit(events.StoreLacked(sha256))

    def _emit(self, event: events.Event) -> None:
        """Events that arise while others are handled wait their turn.

        Routine ones share a step with all that this turn of the event loop brings, which is more under load.
        """
        self._events.append(event)
        self._idle_until = 0.0
        if self._handling:
            return
        if not isinstance(event, ROUTINE):
            self._steps.now()
        elif len(self._events) == 1:
            asyncio.get_running_loop().call_soon(self._step_if_due)

    def _step_if_due(self) -> None:
        if self._events and not self._handling:
            self._steps.soon()

    def _step(self) -> None:
        with self._deciding() as now:
            while news := self._events:
                self._events = []
                for action in self._state.handle_all(news, now):
                    self._perform(action)
        self._reports.soon()

    def _report(self) -> None:
        if not self._handling:
            with self._deciding() as now:
                if self._link.welcomed and (news := self._state.messages(now)):
                    self._link.send(*news)

    @contextmanager
    def _deciding(self) -> Iterator[float]:
        self._handling = True
        try:
            yield time.monotonic() + self._clock_offset
        except Exception as error:
            # Callbacks would swallow it. The state can no longer be trusted, so nothing more is handled.
            self._tasks.create_task(_raise(error))
        else:
            self._handling = False

    def _perform(self, action: actions.Action) -> None:
        match action:
            case actions.ConfirmElsewhere():
                self._confirmations.begin(action, self._tasks)
            case actions.CallOffConfirmation():
                self._confirmations.call_off(action.version)
            case actions.SteerFetch():
                self._storage.steer(action)
            case actions.ReadBack():
                self._storage.read_back(action)
            case actions.Inspect():
                self._storage.inspect(action)
            case actions.LockPages():
                self._storage.lock_pages(action)
            case actions.CancelInspection():
                self._storage.cancel_inspection(action.job)
            case actions.PrepareServer(start=start):
                manifest = self._state.manifest_of(start.spec.copy)
                fetch_s = self._transfers.context.inbound.least_s(manifest.bytes if manifest else 0)
                self._servers.prepare(start, bool(self._state.store.listed(start.spec.copy)), fetch_s)
            case actions.RecordPin():
                self._servers.record_pin(action.start)
            case actions.PrepareLaunch():
                self._servers.prepare_launch(action.start)
            case actions.DiscardServer():
                self._servers.discard(action.start_id)
            case actions.Launch(start=start):
                copy = self._state.store.usage.copies[start.spec.copy]
                self._servers.launch(start, copy.manifest, copy.staged, action.unconfirmed)
            case actions.ReleaseReads():
                self._servers.release_reads(action.start_id, action.load)
            case actions.TieServer():
                if tie := self._servers.tie(action.start_id, action.load):
                    self._storage.tie(action.job, *tie)
            case actions.PauseServer():
                self._servers.pause(action.start_id, action.load)
            case actions.MoveLoad(wanted=wanted):
                held = self._state.store.usage.copies.get(wanted.version)
                self._servers.move_load(action, held.manifest if held else None)
            case actions.FollowHead():
                self._servers.follow_head(action.start_id, action.load)
            case actions.ForgetLoad():
                self._servers.forget_load(action.start_id, action.load)
            case actions.NoteWishes():
                self._servers.note_wishes(action)
            case actions.BeginPrestart():
                self._servers.begin_prestart(action.start)
            case actions.EndPrestart():
                self._servers.end_prestart(action.start_id)
            case actions.StopServer():
                self._servers.stop(action.start_id, action.reason)
            case actions.KillServer():
                self._servers.kill(action.start_id, action.is_standby)
            case actions.AnnounceLeave():
                self._send_if_upgraded(messages.Leave(action.deadline))
            case actions.ClaimStart():
                self._link.send(messages.Claim(action.owner, action.spec))
            case actions.SavePodPin() | actions.AnswerVolume() | actions.ScanMounts():
                self._pods.perform(action)
            case actions.AnswerVerify():
                log.info(
                    "verified %d copies, of which %d were damaged", len(action.checked), len(action.damaged)
                )
                self._link.send(
                    messages.Answer(action.question, "", action.checked, action.damaged, action.refusal)
                )
            case actions.Note():
                log.log(logging.WARNING if action.alarming else logging.INFO, "%s", action.text)
            case _:
                self._storage.enqueue(action)

    def _hear(self, message: messages.ToAgent) -> None:
        match message:
            case Orders() | Guidance():
                self._emit(message)
            case messages.Manifests():
                self._emit(events.ManifestsArrived(message.manifests))
            case messages.Revoked():
                self._transfers.set_revoked(self._link.revoked, self._link.knows_revoked)
            case messages.Welcome():
                self._transfers.set_revoked(self._link.revoked, self._link.knows_revoked)
                self._emit(events.Welcomed(message.generation, message.incarnation))
                self._remember(message)
                self._transfers.context.origin_reader.follow(message.mirrors, message.first_mirror)
            case messages.ClaimRefused():
                self._emit(events.ClaimRefused(message.uid, message.reason))
            case messages.Admitted():
                self._passages.hear(message)
            case messages.Needed() | messages.Vouched() | messages.ProvingTurn():
                self._confirmations.hear(message)
            case messages.Question(ask=messages.VerifyCopies(version, vouch_for)) if not vouch_for:
                self._tasks.create_task(self._verify(message.id, version))
            case messages.Question(ask=messages.VerifyCopies(version, vouch_for)):
                self._emit(events.VerifyAsked(message.id, version, vouch_for))
            case messages.Question(ask=messages.CallGateway(gateway, version)):
                self._visits.spawn(self._visits.call(gateway, version))
                self._link.send(messages.Answer(message.id))
            case messages.Question(ask=messages.IdentifyCopies(version)):
                self._link.send(messages.Answer(message.id, identities=self._state.store.identities(version)))
            case messages.Question(ask=messages.ReadFile() as wanted):
                self._tasks.create_task(self._send_file(message.id, wanted))
            case messages.Question(ask=messages.ReadCache() as part):
                self._tasks.create_task(self._send_cache(message.id, part))
            case messages.Question(ask=messages.ReadMetrics()):
                self._link.send(messages.Answer(message.id, metrics.render(self._samples()).decode()))
            case messages.Question(ask=messages.ReadLogs() as ask):
                self._tasks.create_task(self._send_logs(message.id, ask))

    def _send_if_upgraded(self, message: messages.FromAgent) -> None:
        """A controller of level 2 would hang up on it."""
        if self._state.store.leases.are_committed:
            self._link.send(message)

    async def _verify(self, question: int, version: str | None) -> None:
        findings = await self._read_served_files(version)
        self._emit(events.VerifyAsked(question, version))
        for finding in findings:
            self._emit(finding)

    async def _scrub_served_files(self) -> None:
        while period_s := self._config.scrub_period_s:
            await asyncio.sleep(period_s)
            for finding in await self._read_served_files(None):
                self._emit(finding)

    async def _read_served_files(self, version: str | None) -> list[events.WrongBytesServed]:
        state, found = self._state, []
        pinned = filter(None, map(state.store.listed, state.holdings.pinned()))
        copies = {
            state.model_dir(c.version): c.manifest for c in pinned if version in (None, version_of(c.version))
        }
        if copies and (views := self._servers.models_folders()):
            with suppress(TimeoutError):  # The read of the store says that its disk hangs.
                found = await within(in_thread("mounts", outside_store, views, copies), STANDSTILL_S)
        return [
            events.WrongBytesServed(e.version, e.entry.path)
            for e in found
            if await in_thread("mounts", e.is_wrong)
        ]

    async def _send_file(self, question: int, ask: messages.ReadFile) -> None:
        """The controller checks the bytes, and takes too few for a refusal."""

        def read() -> bytes:
            with open(f"{self._state.model_dir(ask.version)}/{ask.path}", "rb") as file:
                return os.pread(file.fileno(), ask.length, ask.offset)

        copy, data = self._state.store.listed(ask.version), b""
        if copy and any(file.path == ask.path for file in copy.manifest.files):
            with suppress(OSError):
                data = await in_thread("mending", read)
        self._link.send(messages.Answer(question, data=data))

    async def _send_cache(self, question: int, ask: messages.ReadCache) -> None:
        try:
            answer = messages.Answer(question, data=await self._servers.read_cache(ask.start_id, ask.spans))
        except (WeightlineError, OSError, ValueError) as error:
            reason = Reason(Code.CONFLICT, f"cannot share the cache of {ask.start_id}: {error}")
            answer = messages.Answer(question, refusal=reason)
        self._link.send(answer)

    async def _send_logs(self, question: int, ask: messages.ReadLogs) -> None:
        if self._servers.logs.knows(ask.start_id):
            text = await self._servers.logs.read(ask.start_id, ask.max_bytes)
            self._link.send(messages.Answer(question, text))
            return
        message = (
            f"{self._config.name} has no log of it: it was never launched there, or newer logs replaced it"
        )
        self._link.send(messages.Answer(question, refusal=Reason(Code.NOT_FOUND, message)))

    def _remember(self, welcome: messages.Welcome) -> None:
        known = KnownControllers(welcome.controllers, welcome.api, frozenset(self._link.barred))
        configured = (known.addresses, known.barred) == (self._config.controllers, frozenset())
        # Nothing is written for as long as the configuration has been right.
        changed = self._unsaved or known != self._known
        if known.addresses and changed and (self._known.addresses or not configured):
            self._known = known
            self._tasks.create_task(self._save_known())

    async def _save_known(self) -> None:
        async with self._saving:
            try:
                self._unsaved = False
                await in_thread("disk", self._known.save, self._credentials)
            except OSError as error:
                log.warning("cannot save who the controllers are: %s", error)
                self._unsaved = True

    async def _watch_disk(self) -> None:
        while True:
            await poll(
                "disk", LOOK_AT_DISK_EVERY_S, lambda: self._cap.moved() or self._storage.was_replaced()
            )
            await self._storage.check_directory()
            if self._cap.bytes != self._state.settings.disk_cap_bytes:
                self._emit(events.CapChanged(self._cap.bytes))
                self._link.set_spec(self._spec())

    def _tick(self) -> None:
        if self._watcher.refresh():
            self._announce_runtimes()
            self._link.set_spec(self._spec())
        tick, now = self._storage.tick(), time.monotonic()
        is_quiet = not (tick.fetches or tick.done_bytes or tick.shortage) and tick.disk_delay_s < 0.1
        if not is_quiet or now >= self._idle_until:
            tick = replace(tick, origin_refuses=self._transfers.context.origin_reader.refusal.lasts)
            self._emit(replace(tick, orders_age_s=self._link.orders_age_s, flows=self._transfers.flows()))
            self._idle_until = now + IDLE_TICK_S * (is_quiet and self._state.is_idle)

    def _announce_runtimes(self) -> None:
        runtimes = self._watcher.runtimes
        names = {None: self._config.default_runtime or ""} | {name: name for name in runtimes}
        known = {key: runtimes[name] for key, name in names.items() if name in runtimes}
        readings = {key: runtime.reading(self._servers.can_hold_reads) for key, runtime in known.items()}
        self._emit(events.RuntimesLoaded(readings, frozenset(key for key in known if known[key].prestart)))

    def _samples(self) -> list[metrics.Sample]:
        return list(metrics.samples(self._state, self._transfers, self._link.welcomed))

    def _spec(self) -> MachineSpec:
        config = self._config
        return MachineSpec(
            rack=config.rack,
            gpus=len(self._servers.gpus.devices),
            gpu_indexes=self._servers.gpus.numbers,
            disk_bytes=layout.DiskBudget.of_cap(self._cap.bytes).store_bytes,
            disk_cap_bytes=self._cap.bytes,
            peer_address=config.peer_address,
            runtimes={name: tuple(runtime.params) for name, runtime in self._watcher.runtimes.items()},
            runtime_versions={
                name: each.further_versions
                for name, each in self._watcher.runtimes.items()
                if each.further_versions
            },
            cacheless_runtimes=tuple(
                name for name, each in self._watcher.runtimes.items() if "cache_dir" not in each.placeholders
            ),
            runtime_digests={name: runtime.digest for name, runtime in self._watcher.runtimes.items()},
            abilities={
                name: each.abilities for name, each in self._watcher.runtimes.items() if each.abilities
            },
            default_runtime=config.default_runtime,
            labels=config.labels,
            level=LEVEL,
            memory_bytes=self._state.memory.capacity_bytes,
            kubernetes=config.pods_socket is not None,
            host_id=host_id(self._root),
            hardware_id=hardware_id(self._root),
            hardware=hardware_facts(),
            gateway=config.gateway or "",
        )


async def _raise(error: Exception) -> None:
    raise error
