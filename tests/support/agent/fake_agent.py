"""The agent's state machine on a fake machine, which does one small thing at a time and checks each.

`chores()` lists what could happen next, so that a test or a seeded simulation picks the order.
"""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from math import inf
from random import Random

from msgspec.structs import replace

from tests.support.agent.fake_disk import FakeDisk, File, Weights
from weightline.policy.agent import AgentSettings, AgentState, actions, events, layout
from weightline.policy.agent.disk_usage import MIN_MAPPED_BYTES
from weightline.policy.agent.pins import UNLAUNCHED
from weightline.policy.footprint import Room, stored_list_bytes
from weightline.records.attachments import Attachment
from weightline.records.deployments import Wish
from weightline.records.loads import HOOK_FAILED, HOOK_REFUSED, MAIN, Goal, Load, LoadKey, Step, Wanted
from weightline.records.machines import Inventory
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.orders import Orders
from weightline.records.plans import FetchDetail, Recipe, StripeState
from weightline.records.pods import COPY_DAMAGED
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Meeting, Phase, Report
from weightline.records.starts import PIN_RUNTIMES, Role, Start, State

CHUNK_BYTES = 1 << 20
READY_TIMEOUT_S = 900.0
LAUNCH_FOLLOWS_S = 1.0
"""The most time between the end of a check and the launch that relies on it."""
CARRIED_S = 10.0
"""The same for a check that a lease has carried, unless its read took longer."""
READINGS = {
    None: events.Reading(events.Loading.EARLY, checks_itself=True),
    "engine": events.Reading(events.Loading.EARLY),
    "cached": events.Reading(events.Loading.EARLY, can_shield=True),
    "held": events.Reading(events.Loading.EARLY, can_shield=True),
    "prestart": events.Reading(events.Loading.EARLY, can_shield=True),
    "pin": events.Reading(events.Loading.CACHED),
    "direct": events.Reading(events.Loading.DIRECT),
}

Chore = Callable[[], object]


def manifest_of(version: str, **sizes: int) -> Manifest:
    """A file's name is also its content: the same name in two versions is a shared file."""
    files = (FileEntry(f"w/{name}", size, name, CHUNK_BYTES, name) for name, size in sorted(sizes.items()))
    return Manifest(1, version, tuple(files))


@dataclass
class LeasedRead:
    """A read of a file under a lease that nobody has broken since."""

    file: File
    began_at: float
    from_disk: bool | None
    """None if a fetch has read it back, and no inspection has taken that yet."""
    ended_at: float = inf
    is_whole: bool = True


@dataclass
class ServerLoad:
    asked: Wanted
    files: dict[str, File]
    unconfirmed: bool
    step: Step = Step.WAITING
    reason: Reason | None = None


@dataclass
class Server:
    start: Start
    files: dict[str, File]
    """Its copies' files as they were at launch."""
    unconfirmed: bool = False
    ready: bool = False
    stopping: bool = False
    killed: bool = False
    pauses: set[LoadKey | None] = field(default_factory=set)
    ties: dict[LoadKey | None, int] = field(default_factory=dict)
    """The job of each one's lock."""
    loads: dict[LoadKey, ServerLoad] = field(default_factory=dict)
    """In the order of their last requests."""
    wish: Wish | None = None
    is_draining: bool = False
    role: Role = field(default_factory=Role)
    attached: dict[str, Attachment | None] = field(default_factory=dict)

    @property
    def is_paused(self) -> bool:
        return any(each.unconfirmed for key, each in {None: self, **self.loads}.items() if key in self.pauses)

    @property
    def has_wrong_bytes(self) -> bool:
        return any(file.content == Weights(len(file.content), None) for file in self.files.values())


def _adoption(server: Server) -> events.Adoption:
    loads = (events.FoundLoad(x.asked, x.step, x.reason, x.unconfirmed) for x in server.loads.values())
    return events.Adoption(
        server.start,
        None,
        READY_TIMEOUT_S,
        unconfirmed=server.unconfirmed,
        loads=tuple(loads),
        reading=READINGS[server.start.spec.runtime],
        wish=server.wish,
        is_draining=server.is_draining,
        role=server.role,
        attached=tuple(filter(None, server.attached.values())),
    )


@dataclass
class FakeAgent:
    name: str
    cap_bytes: int
    clock: Callable[[], float]
    send: Callable[[Inventory | Report], None]
    scrub_period_s: float = 0.0
    memory_bytes: int = 0
    disk: FakeDisk = field(default_factory=FakeDisk)
    servers: dict[str, Server] = field(default_factory=dict)
    pins: dict[str, Start] = field(default_factory=dict)
    """The records of pins whose server is not launched. Like servers, they outlive the agent."""
    prestarted: dict[str, Server] = field(default_factory=dict)
    """The processes that have no weights yet."""
    hooks: list[tuple[str, Wanted]] = field(default_factory=list)
    """Each run of one in a live server, with its start."""
    hook_fails: Callable[[Wanted], bool] = lambda _: False
    breaks: Callable[[Start], bool] = lambda _: False
    """Whether a server exits instead of becoming ready."""
    pod_pins: dict[str, events.PodPin] = field(default_factory=dict)
    deleted_under_mounts: frozenset[str] = frozenset()
    mounts: dict[str, tuple[str, dict[str, File]]] = field(default_factory=dict)
    """By target: the version, and its files as they were when it was mounted."""
    claims: list[actions.ClaimStart] = field(default_factory=list)
    volume_answers: dict[str, Reason | None] = field(default_factory=dict)
    launches: list[str] = field(default_factory=list)
    fetched: list[str] = field(default_factory=list)
    """Every file that was downloaded, in order."""
    rebuilt: list[str] = field(default_factory=list)
    wrong_deltas: set[str] = field(default_factory=set)
    hashed: list[str] = field(default_factory=list)
    called_off: list[str] = field(default_factory=list)
    only_looked_for: set[str] = field(default_factory=set)
    """The versions whose latest question to the origin asks for no read."""
    answers: list[actions.AnswerVerify] = field(default_factory=list)
    rotten: set[File] = field(default_factory=set)
    """Files that are wrong on the disk, beneath pages that are right."""
    uncached: set[File] = field(default_factory=set)
    """Files of which no page is in memory."""
    locked: dict[int, set[File]] = field(default_factory=dict)
    """By job. Under 0 are those that an earlier agent's mapper has found to differ on the disk."""
    can_lock: bool = True
    can_lease: bool = True
    page_cache_bytes: float = inf
    """A larger copy is read back as it is fetched, if that is asked for."""
    misses_writes: set[str] = field(default_factory=set)
    """The digests whose next download leaves right pages over a wrong disk."""
    ignores_sigterm: bool = False
    notices: list[actions.AnnounceLeave] = field(default_factory=list)
    slow_preparations: list[events.LaunchPrepared] | None = None
    """If it is a list, the answers gather there for the test to give."""
    disk_is_slow: bool = False
    fetch_error: Reason | None = None
    disk_fails: Callable[[], bool] = lambda: False
    disk_is_full: Callable[[], bool] = lambda: False
    """Whether a failure is for want of space."""
    file_system: Room | None = None
    """Its size, if others have left less of it than the cap."""

    def __post_init__(self) -> None:
        self._moments = count()
        self._lost_mounts: set[str] = set()
        self._rotted_at: dict[File, int] = {}
        self._arrived_at: dict[object, int] = {}
        self._asked_at: dict[object, float] = {}
        """By start, load or Pod: when the request came after which its files must have been read."""
        self.restart()

    def restart(self) -> None:
        """A new agent process. Servers and unsynced writes are still there."""
        limits = self.scrub_period_s, self.memory_bytes
        self.state = AgentState(AgentSettings(self.name, self.cap_bytes, "/copies", *limits))
        self.locked = {0: self._locked_files() & self.rotten}
        self._to_lock: list[actions.LockPages] = []
        self._unlocked: set[int] = set()
        self.mapped: dict[int, File] = {}
        self._unmapped: set[int] = set()
        self._proven: set[File] = set()
        """Mapped files that have been neither written nor dropped from memory since they were hashed."""
        self._disk_hashed_at: dict[File, float] = {}
        self._written_at: dict[File, float] = {}
        self.leased: dict[int, LeasedRead] = {}
        self._reading_back: dict[int, dict[str, tuple[int, float]]] = {}
        """By job and by path in the copy: the number, and the time of the order."""
        self._read_back: set[File] = set()
        self._carried: dict[File, LeasedRead] = {}
        """What the latest inspection of each file took in place of a read."""
        self.offered: dict[str, tuple[str, ...]] = {}
        self.expected: frozenset[str] = frozenset()
        self.fetches: dict[int, Iterator[None]] = {}
        self.downloading: dict[int, FileEntry] = {}
        """By job: the file that its next step takes from a peer or the origin."""
        self.head_starts: dict[int, int] = {}
        """By job: what a fetch may write before its victims go. It stands still, and that room is checked."""
        self.had_head_start: list[str] = []
        self.flushes: dict[int, Iterator[None]] = {}
        self.inspections: dict[int, Iterator[None]] = {}
        self._targets: dict[int, set[File]] = {}
        self._queue: deque[Iterator[None]] = deque()
        self._skipping = False
        self._hashed_at: dict[File, float] = {}
        """When each file last hashed right, unless it is known to have been written since."""
        self._intruded: set[File] = set()
        """Files whose lease is broken."""
        self._squeezed: set[File] = set()
        """Files that lost their pages while they were fetched."""
        self._scans: list[int] = []
        self._crashed: dict[str, Start] = {}
        """The servers that have ended under this process, and whose GPUs it has yet to report as free."""
        for server in self.servers.values():
            server.ties = dict.fromkeys(server.ties, 0)
        self.tell(events.RuntimesLoaded(READINGS, frozenset({"prestart"})))
        bare = frozenset(self._lost_mounts - self.mounts.keys())
        self.tell(
            events.PodsFound(tuple(self.pod_pins.values()), self._mounted(), self.deleted_under_mounts, bare)
        )
        adopted = tuple(map(_adoption, self.servers.values()))
        waiting = tuple(each.start for each in self.prestarted.values())
        self.tell(events.Booted(adopted, pins=tuple(self.pins.values()), prestarted=waiting))
        for process in self.prestarted.values():
            process.ready = False
        for start_id in [start_id for start_id, server in self.servers.items() if server.ready]:
            self.tell(events.ServerReady(start_id))

    def lose_power(self, rng: Random, survival: float = 0.5) -> None:
        self.servers.clear()
        self.prestarted.clear()
        self.pins.clear()
        self.lose_mounts()
        self.locked.clear()
        self.squeeze()
        self.disk.lose_power(rng, survival)
        self.restart()

    def lose_mounts(self) -> None:
        """Any other that leaves `mounts` stands for one that shows a disk which the store is no longer on."""
        self._lost_mounts.update(self.mounts)
        self.mounts.clear()

    def tell(self, event: events.Event) -> None:
        launched, doubtful = [], []
        for start in event.starts if isinstance(event, Orders) else ():
            self._arrived_at.setdefault(start.name, next(self._moments))
            self._asked_at.setdefault(start.server_id, self.clock())
            for wanted in event.wanted_by(start):
                self._asked_at.setdefault((start.server_id, wanted.key), self.clock())
                self._arrived_at.setdefault((start.name, wanted.key), next(self._moments))
        if isinstance(event, events.VolumeAsked):
            self._asked_at.setdefault(event.target, self.clock())
        for action in self.state.handle(event, self.clock()):
            match action:
                case actions.Inspect():
                    self.inspections[action.job] = self._inspect(action)
                case actions.ReadBack():
                    copy = next(c for c in self.state.store.usage.copies.values() if c.job == action.job)
                    if action.always or copy.manifest.bytes > self.page_cache_bytes:
                        numbers = {path: (number, self.clock()) for path, number in action.leases.items()}
                        self._reading_back.setdefault(action.job, {}).update(numbers)
                case actions.LockPages():
                    self._to_lock.append(action)
                case actions.CancelInspection():
                    self.inspections.pop(action.job, None)
                case actions.RecordPin():
                    self._assert_checked(action.start, event)
                    assert self.pins.setdefault(action.start.name, action.start) is action.start, (
                        "two records"
                    )
                    if (start := action.start).member:
                        meeting = Meeting(self.name, 0 if start.rank else next(self._moments))
                        launched.append(events.MeetingChosen(start.name, start.attempt, meeting))
                case actions.PrepareLaunch():
                    prepared = events.LaunchPrepared(action.start.name)
                    (launched if self.slow_preparations is None else self.slow_preparations).append(prepared)
                case actions.DiscardServer():
                    self.pins.pop(action.start_id, None)
                case actions.Launch():
                    self.pins.pop(action.start.name, None)
                    launched.append(self._launch(action.start))
                    self.servers[action.start.name].unconfirmed = action.unconfirmed
                    assert action.unconfirmed or not self._old_rot(action.start.name), "launched unchecked"
                    self._assert_cannot_meet_rot(action.start.name)
                case actions.MoveLoad():
                    self._move(action, event)
                case actions.ForgetLoad():
                    load = self.servers[action.start_id].loads.pop(action.load)
                    assert load.step is Step.GONE or (load.step, action.load[0]) == (Step.LOADED, MAIN)
                case actions.NoteWishes() if server := self.servers.get(action.start_id):
                    server.wish, server.attached = action.wish, server.attached | action.attached
                    server.is_draining, server.role = action.is_draining, action.role
                case actions.NoteWishes():
                    pass
                case actions.BeginPrestart():
                    self._assert_gpus_free(action.start)
                    self.prestarted[action.start.name] = Server(action.start, {})
                case actions.EndPrestart():
                    self.prestarted[action.start_id].stopping = True
                case actions.ReleaseReads(load=tuple()):
                    assert not self._old_rot(action.start_id, action.load), "direct reads of a rotten load"
                    self.servers[action.start_id].loads[action.load].unconfirmed = False
                case actions.ReleaseReads():
                    assert not self._old_rot(action.start_id), "direct reads were let onto a rotten disk"
                    self.servers[action.start_id].unconfirmed = False
                case actions.TieServer():
                    self.servers[action.start_id].ties[action.load] = action.job
                case actions.PauseServer():
                    self.servers[action.start_id].pauses.add(action.load)
                case actions.StopServer():
                    self.servers[action.start_id].stopping = True
                case actions.KillServer():
                    self.servers[action.start_id].killed = True
                case actions.AnnounceLeave():
                    self.notices.append(action)
                case actions.AnswerVerify():
                    self.answers.append(action)
                case actions.ClaimStart():
                    self.claims.append(action)
                case actions.SavePodPin(pin=None):
                    self.pod_pins.pop(action.uid, None)
                case actions.SavePodPin():
                    self.pod_pins[action.uid] = action.pin
                case actions.AnswerVolume():
                    self.volume_answers[action.target] = action.refusal
                case actions.ConfirmElsewhere():
                    doubtful.append(action.version)
                    (self.only_looked_for.add if action.only_look else self.only_looked_for.discard)(
                        action.version
                    )
                case actions.CallOffConfirmation():
                    self.called_off.append(action.version)
                case actions.ScanMounts():
                    self._scans.append(action.job)
                case _ if isinstance(action, actions.StoreAction):
                    self._queue.append(self._perform(action))
        if self.head_starts and self.state.settings.disk_cap_bytes >= self.cap_bytes:
            taken = self.disk.used_bytes() + sum(self.head_starts.values())
            assert taken <= self.cap_bytes, "a head start could pass the cap"
        for message in self.state.messages(self.clock()):
            if isinstance(message, Report):
                self._assert_shielded(message)
                for held in (held for held in message.holdings if held.phase is Phase.EXITED):
                    self._crashed.pop(held.start_id, None)
            self.send(message)
        for follow_up in launched:
            self.tell(follow_up)
        for version in doubtful:
            self.look_elsewhere(version)

    def look_elsewhere(self, version: str) -> None:
        """A test may replace it, to answer otherwise or later."""
        self.tell(events.LookedElsewhere(version))

    def chores(self) -> list[Chore]:
        scans = [self._scan_mounts] if self._scans else []
        return [*self.disk_chores(), *self.fetch_chores(), *self.read_chores(), *self.server_chores(), *scans]

    def mount(self, target: str, version: str) -> None:
        files = self.disk.files(layout.copy_path(version))
        assert files and all(
            self.clock() - self._hashed_at[file] <= LAUNCH_FOLLOWS_S for file in files.values()
        )
        self._assert_carried_rightly(files, self._asked_at.pop(target, -inf))
        self.mounts[target] = version, files
        self.tell(events.VolumeMounted(target))

    def unmount(self, target: str) -> None:
        del self.mounts[target]
        self.tell(events.VolumeReleased(target))

    def _mounted(self) -> frozenset[str]:
        return frozenset(version for version, _ in self.mounts.values())

    def _scan_mounts(self) -> None:
        self.tell(events.MountsScanned(self._scans.pop(0), self._mounted()))

    def disk_chores(self) -> list[Chore]:
        flushes = [partial(self._turn, self.flushes, job) for job in self.flushes]
        return [self._turn_queue, *flushes] if self._queue else flushes

    def fetch_chores(self) -> list[Chore]:
        return [partial(self._turn, self.fetches, job) for job in self.fetches if job not in self.head_starts]

    def read_chores(self) -> list[Chore]:
        return [partial(self._turn, self.inspections, job) for job in self.inspections]

    def server_chores(self) -> list[Chore]:
        servers = (
            partial(self.end_server if server.stopping else self._become_ready, start_id)
            for start_id, server in self.servers.items()
            if ((server.killed or not self.ignores_sigterm) if server.stopping else not server.ready)
        )
        busy = (name for name, each in self.prestarted.items() if each.stopping or not each.ready)
        prestarts = (partial(self._turn_prestart, name) for name in busy)
        return [*servers, *prestarts, *self.hook_chores(), *self.lock_chores()]

    def lock_chores(self) -> list[Chore]:
        return [self._lock_pages] * bool(self._to_lock)

    def hook_chores(self) -> list[Chore]:
        return [
            partial(self._turn_load, server, load)
            for server in self.servers.values()
            if server.loads and not server.stopping
            if (
                load := next(
                    (x for x in server.loads.values() if x.step not in (x.asked.goal, Step.GONE)), None
                )
            )
        ]

    def _turn_prestart(self, start_id: str) -> None:
        if self.prestarted[start_id].stopping:
            return self.end_prestart(start_id)
        self.prestarted[start_id].ready = True
        return self.tell(events.Prestarted(start_id, 1.0, READINGS["prestart"]))

    def end_prestart(self, start_id: str) -> None:
        del self.prestarted[start_id]
        self.tell(events.PrestartEnded(start_id, Reason(Code.SERVER_EXITED, "it exited")))

    def _move(self, order: actions.MoveLoad, event: events.Event) -> None:
        loads, wanted = self.servers[order.start_id].loads, order.wanted
        files = self._copy_files(wanted.version)
        if wanted.goal is not Goal.GONE:
            assert order.is_unwritten or self.disk.find(layout.copy_path(wanted.version)), "given unwritten"
            assert isinstance(event, events.Inspected)
            assert files and {*files.values()} <= {*map(self.disk.find, event.sound)}, "given unchecked"
        if wanted.goal is Goal.LOADED:
            self._assert_carried_rightly(files, self._asked_at[order.start_id, wanted.key])
            busy = (key for key, each in loads.items() if each.step not in (each.asked.goal, Step.GONE))
            assert {*busy} <= {wanted.key}, "a hook waits in the keeper, where its check grows old"
        load = loads[wanted.key] = loads.pop(wanted.key, None) or ServerLoad(wanted, files, False)
        load.asked, load.unconfirmed, load.reason = wanted, order.unconfirmed, load.reason or order.failure
        assert order.unconfirmed or not self._old_rot(order.start_id, wanted.key), "given on rot"
        if wanted.goal is Goal.LOADED:
            self._assert_cannot_meet_rot(order.start_id, wanted.key)

    def _turn_load(self, server: Server, load: ServerLoad) -> None:
        start_id, wanted = server.start.name, load.asked
        has_hook = wanted.goal is Goal.LOADED or load.step is Step.LOADED
        if has_hook:
            assert (start_id, wanted) not in self.hooks, "a hook ran twice"
            self.hooks.append((start_id, wanted))
        if wanted.goal is Goal.LOADED and wanted.name:
            loaded = (key[0] for key, other in server.loads.items() if other.step is Step.LOADED)
            assert wanted.name not in loaded, "two attachments of one name"
        if not (has_hook and self.hook_fails(wanted)):
            load.step = Step(wanted.goal)
        elif wanted.goal is Goal.LOADED and wanted.name:
            load.step, load.reason = Step.GONE, Reason(Code.NOT_READY, "on_attach refused it", HOOK_REFUSED)
        else:
            return self.tell(
                events.ServerTrouble(start_id, Reason(Code.NOT_READY, "a hook failed", HOOK_FAILED), True)
            )
        if load.step is Step.LOADED and wanted.name == MAIN:
            server.start = replace(server.start, spec=server.start.spec.of_copy(wanted.version))
            server.files = self._files_of(server.start)
        return self.tell(events.LoadMoved(start_id, Load(*wanted.key, load.step, load.reason)))

    def _assert_gpus_free(self, start: Start) -> None:
        users = *self.servers.values(), *self.prestarted.values()
        assert not any({*start.gpus} & {*user.start.gpus} for user in users), "GPU taken"

    def _lock_pages(self) -> None:
        order = self._to_lock.pop(0)
        can_lock = self.can_lock and order.job not in self._unlocked
        numbers = tuple(n for n in order.numbers if can_lock and self.mapped.get(n) in self._proven)
        if numbers:
            self.locked[order.job] = {self.mapped[number] for number in numbers}
        self.tell(events.PagesLocked(order.job, numbers))

    def end_server(self, start_id: str) -> None:
        self._crashed[start_id] = self.servers.pop(start_id).start
        self._asked_at[start_id] = self.clock()
        self.hooks = [run for run in self.hooks if run[0] != start_id]
        self.tell(events.ServerExited(start_id, Reason(Code.SERVER_EXITED, "it exited")))

    def corrupt(self, digest: str, silently: bool = False) -> None:
        """Silently is rot, which leaves the change time alone and which only a read can find."""
        for path, file in self.disk.files().items():
            if path.endswith(f"/w/{digest}"):
                file.content = file.synced = Weights(len(file.content), None)
                self._lose_proof(file)
                self._squeezed.add(file)
                if not silently:
                    self.disk.write(path, file.content)
                    self._break_leases(file)

    def write_through_mapping(self, digest: str) -> None:
        """It moves no time stamp, so only a lease shows it. To a file that has none, it is like rot."""
        self.corrupt(digest, silently=True)
        leased = {read.file for read in self.leased.values()}.union(*self._targets.values())
        for path, file in self.disk.files().items():
            if path.endswith(f"/w/{digest}") and file in leased:
                self._break_leases(file)

    def _break_leases(self, file: File) -> None:
        self._hashed_at.pop(file, None)
        self._intruded.add(file)
        self.leased = {number: read for number, read in self.leased.items() if read.file is not file}

    def _assert_carried_rightly(self, files: dict[str, File], asked_at: float) -> None:
        for read in filter(None, map(self._carried.get, files.values())):
            assert read.began_at >= asked_at, "given on a read from before its request"
            most_s = max(CARRIED_S, read.ended_at - read.began_at)
            assert self.clock() <= read.ended_at + most_s, "given on a read that was too long ago"

    def rot_beneath(self, digest: str) -> None:
        files = {file for path, file in self.disk.files().items() if path.endswith(f"/w/{digest}")}
        self.rotten |= files
        self.uncached -= files
        self._rotted_at = dict.fromkeys(files, next(self._moments)) | self._rotted_at

    def kill_mapper(self) -> None:
        for file in list(self._proven):
            self._lose_proof(file)
        jobs, self.locked = tuple(self.locked), {}
        for job in jobs:
            self._cut_ties(job)
        self.tell(events.LocksLost(jobs))

    def squeeze(self, tell: bool = False) -> None:
        """The kernel takes all the memory back, but for what is locked."""
        locked = self._locked_files()
        for file in self._proven - locked:
            self._lose_proof(file)
        self.uncached = {*self.disk.files().values()} - locked
        self._squeezed.update(*self._targets.values())
        for file in self.rotten - locked:
            file.content = file.synced = Weights(len(file.content), None)
        self.rotten &= locked
        if tell:
            self.tell(events.MemoryLost(tuple(n for n, file in self.mapped.items() if file not in locked)))

    def _locked_files(self) -> set[File]:
        return set().union(*self.locked.values())

    def _old_rot(self, start_id: str, load: LoadKey | None = None) -> set[File]:
        """The files of a server that does not check them, and that had rotted before its start came."""
        server, arrived_at = (
            self.servers[start_id],
            self._arrived_at.get((start_id, load) if load else start_id, -1),
        )
        files = (server.loads[load] if load else server).files.values() if server.start.spec.runtime else ()
        return {file for file in files if self._rotted_at.get(file, arrived_at) < arrived_at}

    def _cut_ties(self, job: int) -> None:
        for server in self.servers.values():
            server.pauses.update(key for key, tied in server.ties.items() if tied == job)

    def _assert_cannot_meet_rot(self, start_id: str, load: LoadKey | None = None) -> None:
        if rot := self._old_rot(start_id, load):
            assert READINGS[self.servers[start_id].start.spec.runtime].can_shield, "given rot unshielded"
            assert rot <= self.rotten & self._locked_files(), "given unlocked rot"

    def _assert_shielded(self, report: Report) -> None:
        for holding in report.holdings:
            if holding.phase is Phase.READY and holding.reason and holding.reason.cause == COPY_DAMAGED:
                is_kept = holding.spec.keep_if_damaged or holding.spec.runtime in PIN_RUNTIMES
                assert holding.owner or (is_kept and not holding.deployment), "a server runs on over damage"
            is_offered = holding.phase is Phase.READY and not holding.reason
            if is_offered and holding.start_id in self.servers and (rot := self._old_rot(holding.start_id)):
                assert READINGS[holding.spec.runtime].can_shield, "a direct reader was offered on rot"
                assert rot <= self.rotten & self._locked_files(), "a server was offered on unlocked rot"
            adopted = (old for old, new in self.state._aliases._in_catalog.items() if new == holding.start_id)
            server = next(adopted, holding.start_id)
            for load in holding.loads:
                if load.step is Step.LOADED and (rot := self._old_rot(server, load.key)):
                    assert rot <= self.rotten & self._locked_files(), "a load was offered on unlocked rot"

    def _lose_proof(self, file: File) -> None:
        """What the agent counts as resident gets none of the grace of a recent hash."""
        self._proven.discard(file)
        held = self.state.store.usage.mapped
        if any(mapped is file and n in held and held[n].resident for n, mapped in self.mapped.items()):
            self._hashed_at.pop(file, None)

    def free(self) -> Room | None:
        files = set(self.disk.files().values())
        return self.file_system and self.file_system.minus(Room(self.disk.used_bytes(), len(files)))

    def is_whole(self, manifest: Manifest) -> bool:
        files = self.disk.files(layout.copy_path(manifest.version))
        expected = {file.path: Weights(file.bytes, file.digest) for file in manifest.files}
        return {path: file.content for path, file in files.items()} == expected

    def _assert_checked(self, start: Start, event: events.Event) -> None:
        """A pin follows from a check that has just hashed each of its files, or found it proven."""
        assert isinstance(event, events.Inspected)
        checked = {self.disk.find(path) for path in event.sound}
        assert {*self._files_of(start).values()} <= checked, "pinned on an earlier check"

    def _become_ready(self, start_id: str) -> None:
        if self.breaks(self.servers[start_id].start):
            self.end_server(start_id)
            return
        self.servers[start_id].ready = True
        self.tell(events.ServerReady(start_id))

    def _launch(self, start: Start) -> events.ServerLaunched:
        if start.name in self.launches:
            last = self._crashed.pop(start.name, None)
            assert last and start.state is State.RUNNING, "launched twice"
            assert start.deployment and not start.member, "only a deployment's single server may run again"
            assert (last.attempt, last.gpus) == (start.attempt, start.gpus), "restarted elsewhere"
        assert start.spec.runtime != "prestart" or self.prestarted.pop(start.name).ready
        self._assert_gpus_free(start)
        files = self._files_of(start)
        manifests = [self.state.store.usage.copies[version].manifest for version in start.spec.versions]
        assert files.keys() == {f"{layout.copy_path(m.version)}/{f.path}" for m in manifests for f in m.files}
        assert {*files.values()} <= self._hashed_at.keys(), "launched on bytes that were not checked"
        oldest = min(self._hashed_at[file] for file in files.values())
        assert self.clock() - oldest <= LAUNCH_FOLLOWS_S, "launched on bytes that were checked too long ago"
        self._assert_carried_rightly(files, self._asked_at[start.name])
        if start.spec.runtime == "direct":
            oldest = min(self._disk_hashed_at[file] for file in files.values())
            assert self.clock() - oldest <= LAUNCH_FOLLOWS_S, "launched on a disk that was not checked"
        for version in start.spec.versions:
            early = (
                version == start.spec.copy and READINGS[start.spec.runtime].loading is events.Loading.EARLY
            )
            assert early or self.disk.find(layout.copy_path(version)), "launched before the write-back"
        self.launches.append(start.name)
        self.servers[start.name] = Server(start, files)
        return events.ServerLaunched(start.name, None, READY_TIMEOUT_S, reading=READINGS[start.spec.runtime])

    def _turn_queue(self) -> None:
        if next(self._queue[0], "done"):
            self._queue.popleft()
        self._check()

    def _turn(self, jobs: dict[int, Iterator[None]], job: int) -> None:
        if next(jobs[job], "done"):
            jobs.pop(job, None)
        self._check()

    def _copy_files(self, version: str) -> dict[str, File]:
        return self.disk.files(layout.copy_path(version)) or self.disk.files(layout.staged_path(version))

    def _files_of(self, start: Start) -> dict[str, File]:
        """By the paths that they have once committed. A server's view follows that rename."""
        found = {}
        for version in start.spec.versions:
            files = self._copy_files(version)
            found |= {f"{layout.copy_path(version)}/{path}": file for path, file in files.items()}
        return found

    def _check(self) -> None:
        assert self.disk.used_bytes() <= self.cap_bytes, "over the cap"
        assert sum(len(f.content) for f in self.disk.files_in_memory()) <= self.memory_bytes, (
            "over the budget"
        )
        assert not self.mapped or {*self.mapped.values()} <= {*self.disk.files().values()}, (
            "deleted but mapped"
        )
        leased = {read.file for read in self.leased.values()}
        assert not leased or leased <= {*self.disk.files().values()}, "deleted but leased"
        locked = set().union(*(files for job, files in self.locked.items() if job))
        assert not locked or locked <= {*self.disk.files().values()}, "deleted but locked"
        waiting = self.state.holdings.versions(UNLAUNCHED)
        kept = (
            f
            for f in self.state.store.usage.mapped.values()
            if all(c.version not in waiting for c in f.holders)
        )
        assert max(sum(f.entry.bytes for f in kept), self.state.memory.used_bytes) <= self.memory_bytes
        for server in self.servers.values():
            assert self._files_of(server.start) == server.files, "pin broken"
            for load in (each for each in server.loads.values() if each.step is not Step.GONE):
                is_past = load.asked.name == MAIN and load.step is Step.LOADED
                assert is_past or self._copy_files(load.asked.version) == load.files, "pin broken"
        for version, files in self.mounts.values():
            assert self.disk.files(layout.copy_path(version)) == files, "mounted copy changed"

    def _perform(self, action: actions.StoreAction) -> Iterator[None]:
        match action:
            case actions.ScanDisk():
                self._skipping = False
                failing = self.disk_fails()
                self.tell(self._failure(action.job, None) if failing else self.disk.survey(action.job))
            case actions.Withdraw():
                self.offered = {d: paths for d, paths in self.offered.items() if d not in action.digests}
            case actions.Expect():
                self.expected = action.digests
            case actions.EndJob():
                for jobs in (self.fetches, self.flushes, self._targets, self.downloading, self.head_starts):
                    jobs.pop(action.job, None)
            case actions.Unmap():
                self._unmapped.update(action.numbers)
                self._proven -= {self.mapped.pop(number, None) for number in action.numbers}
                self.leased = {n: read for n, read in self.leased.items() if n not in action.numbers}
            case actions.UnlockPages():
                self._unlocked.add(action.job)
                self.locked.pop(action.job, None)
                self._cut_ties(action.job)
            case _ if self._skipping:
                pass
            case actions.Offer():
                self.offered |= {source.file.digest: source.paths for source in action.sources}
            case actions.BeginFetch():
                targets = {self.disk.find(f"{action.folder}/{file.path}") for file in action.files} - {None}
                assert all(targets.isdisjoint(others) for others in self._targets.values()), "two writers"
                offered = {self.disk.find(path) for paths in self.offered.values() for path in paths}
                assert targets.isdisjoint(offered), "writing to an offered file"
                assert targets.isdisjoint(self.mapped.values()), "writing to a mapped file"
                self._targets[action.job] = targets
                self._intruded -= targets
                self._squeezed -= targets
                self.fetches[action.job] = self._fetch(action)
                if action.short_bytes:
                    unwritten = sum(f.bytes for f in action.files) - sum(len(f.content) for f in targets)
                    self.head_starts[action.job] = max(0, unwritten - action.short_bytes)
                    self.had_head_start.append(action.manifest.version)
            case actions.GiveRoom():
                del self.head_starts[action.job]
            case actions.BeginFlush():
                self.flushes[action.job] = self._flush(action)
            case actions.DiskJob():
                yield from self._disk_job(action)

    def _disk_job(self, job: actions.DiskJob) -> Iterator[None]:
        steps = self.disk.step_through(job)
        try:
            while True:
                next(steps)
                yield
                if self.disk_fails():
                    raise OSError("the disk failed")
        except StopIteration as end:
            self.tell(end.value)
        except OSError:
            self._skipping = job.frees
            self.tell(self._failure(job.job, job.folder))

    def _failure(self, job: int, folder: str | None, full: bool = False) -> events.Failed:
        if not (full or self.disk_is_full()):
            return events.Failed(job, Reason(Code.DISK_ERROR, "the disk failed"))
        own = [s for s in self.disk.stamps(self.disk.files()).items() if s[0].startswith(f"{folder}/")]
        held = [stamp.bytes for _, stamp in own if stamp.links == 1]
        free = self.free()
        return events.Failed(
            job, Reason(Code.NO_DISK_SPACE, "full"), free and free.plus(Room(sum(held), len(held)))
        )

    def _fetch(self, order: actions.BeginFetch) -> Iterator[None]:
        paths = {f"{order.folder}/{entry.path}": entry for entry in order.files}
        at_hand = [self.disk.find(path) for source in order.local for path in source.paths]
        downloaded, asked = False, self._reading_back.setdefault(order.job, {})
        read_back: dict[str, tuple[int, float]] = {}
        for path, entry in paths.items():
            file, right = self.disk.find(path), Weights(entry.bytes, entry.digest)
            if file is None:
                return self.tell(self._failure(order.job, order.folder))
            if file.content != right or file in self.rotten:
                assert not any(file in s.files.values() for s in self.servers.values()), (
                    "pinned file rewritten"
                )
                free = self.free()
                if free and not Room(entry.bytes - len(file.content)).fits_in(free):
                    return self.tell(self._failure(order.job, order.folder, full=True))
                if file in self.rotten:  # A loss of power that undoes this write brings the rot back.
                    file.synced = Weights(right.size, None)
                for each in (self.rotten, self.uncached, self.locked.get(0, set())):
                    each.discard(file)
                self._hashed_at.pop(file, None)
                self.disk.write(path, Weights(right.size, None))
                is_local = any(twin and twin.content == right for twin in at_hand)
                if not is_local and order.recipe and self._can_make(entry.digest, order.recipe):
                    self.rebuilt.append(entry.digest)
                elif not is_local:
                    self.downloading[order.job] = entry
                yield
                is_twin_gone = is_local and not any(twin and twin.content == right for twin in at_hand)
                if self.downloading.pop(order.job, None) or is_twin_gone:
                    if self.fetch_error:
                        return self.tell(events.Failed(order.job, self.fetch_error))
                    self.fetched.append(entry.digest)
                    downloaded = True
                self.disk.write(path, right)
                self._rotted_at.pop(file, None)
                self._written_at[file] = self.clock()
                is_direct = entry.path in asked and not is_local
                if entry.digest in self.misses_writes:
                    self.misses_writes.remove(entry.digest)
                    if is_direct:
                        self.disk.write(path, Weights(right.size, None))
                        return self.tell(self._failure(order.job, order.folder))
                    self.rotten.add(file)
                if is_direct:
                    read_back[path] = asked[entry.path]
                (self._read_back.add if is_direct else self._read_back.discard)(file)
            at_hand.append(file)
            if stored_list_bytes(entry):
                self.disk.write(layout.chunk_list_path(entry.digest), bytes(stored_list_bytes(entry)))
        untouched = [path for path in paths if self.disk.find(path) not in self._intruded]
        self._hashed_at |= {self.disk.find(path): self.clock() for path in untouched}
        resident, checks = [], []
        for path in untouched:
            file, number = self.disk.find(path), order.mappings.get(paths[path].path)
            if check := asked.get(paths[path].path):
                if self.can_lease and check[0] not in self._unmapped:
                    is_whole = read_back.get(path) == check
                    self.leased[check[0]] = LeasedRead(file, check[1], None, self.clock(), is_whole)
                    checks.append(check[0])
            elif number and number not in self._unmapped and file not in self._squeezed:
                self.mapped[number] = file
                self._proven.add(file)
                resident.append(number)
        spare_bytes = self.disk_is_slow * 2 * self.memory_bytes
        stamps = self.disk.stamps(untouched)
        return self.tell(
            events.Fetched(order.job, stamps, spare_bytes, tuple(resident), downloaded, (*checks,))
        )

    def _can_make(self, digest: str, recipe: Recipe) -> bool:
        def is_right(digest: str) -> bool:
            files = filter(None, map(self.disk.find, self.offered.get(digest, ())))
            return any(file.content == Weights(len(file.content), digest) for file in files)

        hop = next((hop for hop in recipe.hops if hop.target.digest == digest), None)
        if hop is None or hop.delta in self.wrong_deltas or not is_right(hop.delta):
            return False
        return all(is_right(base) or self._can_make(base, recipe) for base in hop.bases)

    def progress(self) -> dict[int, CopyWork]:
        """Of the fetches that wait for a source, as a Tick has it."""
        works = {}
        for copy in self.state.store.usage.copies.values():
            if file := self.downloading.get(copy.job):
                lacking = sum(each.bytes for each in copy.targets[copy.targets.index(file) :])
                size, detail = copy.manifest.bytes, FetchDetail(stripes=(StripeState(lacking),))
                works[copy.job] = CopyWork(copy.version, Phase.FETCHING, size - lacking, size, detail=detail)
        return works

    def _flush(self, order: actions.BeginFlush) -> Iterator[None]:
        for path in (*order.records, *(f"{order.folder}/{file.path}" for file in order.files)):
            yield
            if self.disk_fails() or not self.disk.find(path):
                return self.tell(self._failure(order.job, order.folder))
            self.disk.sync([path])
        return self.tell(events.Flushed(order.job))

    def _inspect(self, order: actions.Inspect) -> Iterator[None]:
        return self._inspect_from(order, self.clock())

    def _inspect_from(self, order: actions.Inspect, began_at: float) -> Iterator[None]:
        before, verdicts = self.disk.stamps(order.files), {}
        cold, reads, carried = {}, {}, {}
        for path in before:
            file, number = self.disk.find(path), order.leases.get(path)
            has_marks = order.counts_writes and order.files[path].bytes >= MIN_MAPPED_BYTES
            if has_marks and self._written_at.get(file, -inf) >= began_at - order.disk_age_s:
                verdicts[path], cold[path] = (file, True), inf
                continue
            if (read := self.leased.get(number)) and read.file is file and read.is_whole:
                assert read.from_disk in (order.from_disk, None), "the cache stood in for the disk"
                verdicts[path], carried[path] = (file, True), read
                if not order.from_disk and file in self._read_back:
                    cold[path] = began_at - self._written_at[file]
                continue
            if file and number and number not in self._unmapped and self.can_lease:
                reads[path] = self.leased[number] = LeasedRead(file, began_at, order.from_disk)
            if not order.from_disk and self.disk.find(path) in self.uncached:
                self.uncached.remove(self.disk.find(path))
                cold[path] = 0.0
            verdicts[path] = self._hash(order, path)
            if not verdicts[path][1]:
                self.leased.pop(number, None)
            yield
        if carried:
            yield
        for path, read in (reads | carried).items():
            if verdicts[path][1] and self.leased.get(order.leases[path]) is not read:
                verdicts[path], _ = self._hash(order, path), carried.pop(path, None)
            if read.from_disk is None:  # The same read has gone on with the other files.
                read.ended_at, read.from_disk = read.ended_at + self.clock() - began_at, order.from_disk
            read.ended_at = min(read.ended_at, self.clock())
        self._carried |= {file: carried.get(path) for path, (file, _) in verdicts.items()}
        if not order.from_disk:
            # The last look, which reads again what has been written or dropped meanwhile.
            for path in order.mappings.keys() & verdicts.keys():
                if verdicts[path][1] and verdicts[path][0] not in self._proven:
                    verdicts[path] = self._hash(order, path)
        for file, right in verdicts.values():
            if not right:
                self._hashed_at.pop(file, None)
            elif file in self._hashed_at:
                self._hashed_at[file] = self.clock()
                if order.from_disk:
                    self._disk_hashed_at[file] = self.clock()
        sound = {path: before[path] for path, (_, right) in verdicts.items() if right}
        paths = (f"{folder}/{file.path}" for folder, m in order.copies.items() for file in m.files)
        faults = {
            m.version: fault for f, m in order.copies.items() if (fault := self.disk.folder_fault(m, f))
        }
        stamps, free = self.disk.stamps(paths), self.free()
        self.tell(
            events.Inspected(order.job, sound, stamps, faults, free, disk_ages=cold, carried=(*carried,))
        )

    def _hash(self, order: actions.Inspect, path: str) -> tuple[File | None, bool]:
        file, entry, number = self.disk.find(path), order.files[path], order.mappings.get(path)
        mapped = file and number and number not in self._unmapped and not order.from_disk
        if not (mapped and file in self._proven):
            self.hashed.append(entry.digest)
            if not file or file.content != Weights(entry.bytes, entry.digest):
                return file, False
            if order.from_disk and file in self.rotten:
                return file, False
        if mapped:
            self.mapped[number] = file
            self._proven.add(file)
        self._hashed_at[file] = self.clock()
        return file, True
