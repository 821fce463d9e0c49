"""The agent's state machine on a fake machine, which does one small thing at a time and checks each.

`chores()` lists what could happen next, so that a test or a seeded simulation picks the order.
"""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from random import Random

from tests.support.fake_disk import FakeDisk, Weights
from weightline.policy.agent import AgentSettings, AgentState, actions, events, layout
from weightline.records.machines import Inventory
from weightline.records.manifests import FileEntry, Manifest
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Report
from weightline.records.starts import Start

CHUNK_BYTES = 1 << 20
READY_TIMEOUT_S = 900.0
ROT_MAY_PASS_S = 60.0

Chore = Callable[[], object]


def manifest_of(version: str, **sizes: int) -> Manifest:
    """A file's name is also its content: the same name in two versions is a shared file."""
    files = (FileEntry(f"w/{name}", size, name, CHUNK_BYTES, name) for name, size in sorted(sizes.items()))
    return Manifest(1, version, tuple(files))


@dataclass
class Server:
    start: Start
    files: dict[str, object]
    """The folder as it was at launch."""
    ready: bool = False
    stopping: bool = False


@dataclass
class FakeAgent:
    name: str
    cap_bytes: int
    clock: Callable[[], float]
    send: Callable[[Inventory | Report], None]
    scrub_period_s: float = 0.0
    disk: FakeDisk = field(default_factory=FakeDisk)
    servers: dict[str, Server] = field(default_factory=dict)
    pins: dict[str, Start] = field(default_factory=dict)
    """The records of pins whose server is not launched. Like servers, they outlive the agent."""
    launches: list[str] = field(default_factory=list)
    fetched: list[str] = field(default_factory=list)
    """Every blob that was downloaded, in order."""
    hashed: list[str] = field(default_factory=list)
    answers: list[actions.AnswerVerify] = field(default_factory=list)
    fetch_error: Reason | None = None
    disk_fails: Callable[[], bool] = lambda: False
    disk_is_full: Callable[[], bool] = lambda: False
    """Whether a failure is for want of space."""

    def __post_init__(self) -> None:
        self.restart()

    def restart(self) -> None:
        """A new agent process. Servers and unsynced writes are still there."""
        self.state = AgentState(AgentSettings(self.name, self.cap_bytes, "/copies", self.scrub_period_s))
        self.offered: set[str] = set()
        self.fetches: dict[int, Iterator[None]] = {}
        self.inspections: dict[int, Iterator[None]] = {}
        self._targets: dict[int, tuple[str, ...]] = {}
        self._queue: deque[Iterator[None]] = deque()
        self._failed = False
        self._hashed_right: set[str] = set()
        self._hashed_at: dict[str, float] = {}
        self._intruded: set[str] = set()
        """Blobs whose lease is broken."""
        alive = self.servers.values()
        adopted = tuple(events.Adoption(server.start, None, READY_TIMEOUT_S) for server in alive)
        self.tell(events.Booted(adopted, pins=tuple(self.pins.values())))
        for start_id in [start_id for start_id, server in self.servers.items() if server.ready]:
            self.tell(events.ServerReady(start_id))

    def lose_power(self, rng: Random, survival: float = 0.5) -> None:
        self.servers.clear()
        self.pins.clear()
        self.disk.lose_power(rng, survival)
        self.restart()

    def tell(self, event: events.Event) -> None:
        launched = []
        for action in self.state.handle(event, self.clock()):
            match action:
                case actions.Inspect():
                    self.inspections[action.job] = self._inspect(action)
                case actions.CancelInspection():
                    self.inspections.pop(action.job, None)
                case actions.RecordPin():
                    assert self.pins.setdefault(action.start.name, action.start) is action.start, (
                        "two records"
                    )
                case actions.DiscardServer():
                    self.pins.pop(action.start_id, None)
                case actions.Launch():
                    self.pins.pop(action.start.name, None)
                    launched.append(self._launch(action.start))
                case actions.StopServer():
                    self.servers[action.start_id].stopping = True
                case actions.AnswerVerify():
                    self.answers.append(action)
                case _ if isinstance(action, actions.StoreAction):
                    self._queue.append(self._perform(action))
        for message in self.state.messages(self.clock()):
            self.send(message)
        for follow_up in launched:
            self.tell(follow_up)

    def chores(self) -> list[Chore]:
        return [*self.disk_chores(), *self.fetch_chores(), *self.read_chores(), *self.server_chores()]

    def disk_chores(self) -> list[Chore]:
        return [self._turn_queue] if self._queue else []

    def fetch_chores(self) -> list[Chore]:
        return [partial(self._turn, self.fetches, job) for job in self.fetches]

    def read_chores(self) -> list[Chore]:
        return [partial(self._turn, self.inspections, job) for job in self.inspections]

    def server_chores(self) -> list[Chore]:
        return [
            partial(self.end_server if server.stopping else self._become_ready, start_id)
            for start_id, server in self.servers.items()
            if server.stopping or not server.ready
        ]

    def end_server(self, start_id: str) -> None:
        del self.servers[start_id]
        self.tell(events.ServerExited(start_id, Reason(Code.SERVER_EXITED, "it exited")))

    def corrupt(self, digest: str, silently: bool = False) -> None:
        """Silently is rot, which leaves the change time alone and which only a read can find."""
        if file := self.disk.find(layout.blob_path(digest)):
            file.content = file.synced = Weights(len(file.content), None)
            if not silently:
                self.disk.write(layout.blob_path(digest), file.content)
                self._hashed_right.discard(digest)
                self._intruded.add(digest)

    def is_whole(self, manifest: Manifest) -> bool:
        files = self.disk.files(layout.copy_path(manifest.version))
        expected = {file.path: Weights(file.bytes, file.digest) for file in manifest.files}
        return {path: file.content for path, file in files.items()} == expected

    def _become_ready(self, start_id: str) -> None:
        self.servers[start_id].ready = True
        self.tell(events.ServerReady(start_id))

    def _launch(self, start: Start) -> events.ServerLaunched:
        manifest = self.state.store.ledger.copies[start.spec.version].manifest
        assert start.name not in self.launches, "launched twice"
        assert not any({*start.gpus} & {*server.start.gpus} for server in self.servers.values()), "GPU taken"
        assert manifest.distinct_files().keys() <= self._hashed_right, (
            "launched on bytes that were not checked"
        )
        oldest = min(self._hashed_at[digest] for digest in manifest.distinct_files())
        assert self.clock() - oldest <= ROT_MAY_PASS_S, "launched on bytes that were checked too long ago"
        files = self.disk.files(layout.copy_path(manifest.version))
        assert files.keys() == {file.path for file in manifest.files}
        self.launches.append(start.name)
        self.servers[start.name] = Server(start, files)
        return events.ServerLaunched(start.name, None, READY_TIMEOUT_S)

    def _turn_queue(self) -> None:
        if next(self._queue[0], "done"):
            self._queue.popleft()
        self._check()

    def _turn(self, jobs: dict[int, Iterator[None]], job: int) -> None:
        if next(jobs[job], "done"):
            jobs.pop(job, None)
        self._check()

    def _check(self) -> None:
        assert self.disk.used_bytes() <= self.cap_bytes, "over the cap"
        for server in self.servers.values():
            assert self.disk.files(layout.copy_path(server.start.spec.version)) == server.files, "pin broken"

    def _perform(self, action: actions.StoreAction) -> Iterator[None]:
        match action:
            case actions.Survey():
                self._failed = False
                self.tell(self.disk.survey())
            case actions.Withdraw():
                self.offered -= {*action.digests}
            case actions.EndFetch():
                self.fetches.pop(action.job, None)
                self._targets.pop(action.job, None)
            case _ if self._failed:
                pass
            case actions.Offer():
                self.offered |= {file.digest for file in action.files}
            case actions.BeginFetch():
                assert not {*action.digests} & {d for ds in self._targets.values() for d in ds}, "two writers"
                assert not {*action.digests} & self.offered, "writing to an offered file"
                self._targets[action.job] = action.digests
                self._intruded -= {*action.digests}
                self.fetches[action.job] = self._fetch(action)
            case actions.DiskJob():
                stamps = []
                for step in action.steps:
                    if self.disk_fails():
                        self._failed = True
                        return self.tell(events.DiskFailed("the disk failed", self.disk_is_full()))
                    if (found := self.disk.perform(step)) is not None:
                        stamps.append(found)
                    yield
                self.tell(events.DiskDone(action.job, tuple(stamps)))
        return None

    def _fetch(self, order: actions.BeginFetch) -> Iterator[None]:
        files = order.manifest.distinct_files()
        for digest in order.digests:
            path, right = layout.blob_path(digest), Weights(files[digest].bytes, digest)
            if not (blob := self.disk.find(path)) or blob.content != right:
                assert not any(blob in s.files.values() for s in self.servers.values()), (
                    "pinned file rewritten"
                )
                self._hashed_right.discard(digest)
                self.disk.write(path, Weights(right.size, None))
                yield
                if self.fetch_error:
                    return self.tell(events.FetchFailed(order.job, self.fetch_error))
                self.disk.write(path, right)
                self.fetched.append(digest)
            self._hashed_right.add(digest)
        self._hashed_at |= dict.fromkeys(order.digests, self.clock())
        lists = {digest: bytes(layout.chunk_list_bytes(files[digest])) for digest in order.digests}
        untouched = [digest for digest in order.digests if digest not in self._intruded]
        return self.tell(events.Fetched(order.job, lists, self.disk.stamps(untouched)))

    def _inspect(self, order: actions.Inspect) -> Iterator[None]:
        files = order.manifest.distinct_files()
        sound = {}
        for digest, stamp in self.disk.stamps(order.digests).items():
            blob = self.disk.find(layout.blob_path(digest))
            self.hashed.append(digest)
            if blob and blob.content == Weights(files[digest].bytes, digest):
                sound[digest] = stamp
                self._hashed_right.add(digest)
            yield
        self._hashed_right -= {*order.digests} - sound.keys()
        self._hashed_at |= dict.fromkeys(sound, self.clock())
        links = {file.path: self.disk.find(layout.blob_path(file.digest)) for file in order.manifest.files}
        intact = self.disk.files(layout.copy_path(order.manifest.version)) == links
        self.tell(
            events.Inspected(order.job, sound, self.disk.stamps(files), None if intact else "it differs")
        )
