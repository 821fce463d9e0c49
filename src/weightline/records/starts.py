"""One replica of a version, from request to end."""

import re
from collections.abc import Sequence
from zlib import crc32

from msgspec import json
from msgspec.structs import replace

from weightline.records.base import Data, OpenEnum, Stamp
from weightline.records.limits import MAX_SPEC_BYTES
from weightline.records.loads import Goal, Wanted
from weightline.records.names import copy_name, model_of, part_of, shown, version_of
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.versions import Terms


class State(OpenEnum):
    QUEUED = "queued"
    PLACED = "placed"
    RUNNING = "running"
    STOPPING = "stopping"
    STOPPED = "stopped"
    FAILED = "failed"
    LOST = "lost"
    REFUSED = "refused"


PIN_RUNTIMES = ("pin", "pin-direct")
"""The built-in runtimes that only hold a copy, for a server that something else runs.

The second is for one that reads past the page cache.
"""
CACHE = "cache"
"""The further version of this name fills `{cache_dir}`."""
UNKILLABLE, DAEMON_NOT_STOPPED = "unkillable", "daemon_not_stopped"
LEFTOVER_CAUSES = ("processes_remain", UNKILLABLE, DAEMON_NOT_STOPPED)
"""The causes in a start's reason while its server has ended, and what is left of it holds the GPUs."""
PREEMPTED = "preempted"
PREEMPTING = Reason(Code.NO_CAPACITY, "preemptible starts have yet to leave its GPUs", "preempting")
BEHIND_STANDBYS = Reason(Code.NO_DISK_SPACE, "standby replicas have yet to give up their copies", "standbys")
RELOADING = Reason(Code.NOT_READY, "its server is moving to another release", "reloading")
STANDING_BY = Reason(Code.NOT_READY, "it stands by until its deployment needs it", "standby")
STANDING_DOWN = Reason(Code.NOT_READY, "it drains, and is then to stand by", "standing_down")
ENDED_STATES = frozenset({State.STOPPED, State.FAILED, State.LOST, State.REFUSED})
MAX_MEMBERS = 64
_WITH_NAME = re.compile("[A-Za-z0-9_-]{1,64}")
_KEPT_CHARACTERS = 400
_START_ID = re.compile("s-[0-9a-f]{19}")


def start_id(created_at: float, epoch: int = 0, number: int = 0, site: str = "") -> str:
    """Ids sort by time. The epoch keeps two schedulers' apart even if their clocks disagree.

    Sites count epochs and starts alike, so each begins both counts where its name says.
    """
    first_epoch, first_number = divmod(crc32(site.encode()), 0x100000)
    epoch, number = (first_epoch + epoch) % 0x1000, (first_number + number) % 0x100000
    return f"s-{int(created_at * 1000):011x}{epoch:03x}{number:05x}"


def is_start_id(text: str) -> bool:
    """That of a start for `anywhere` goes on with the name of a site."""
    return bool(_START_ID.match(text))


class StartSpec(Data):
    """What a start asks for: its versions, GPUs and runtime, and where it may run."""

    version: str
    gpus: int | None = None
    """None takes the version's default. Always set in a Start."""
    runtime: str | None = None
    """None takes the machine's default."""
    params: dict[str, str] = {}
    labels: dict[str, str] = {}
    """Labels that the machine must carry."""
    with_versions: dict[str, str] = {}
    """Further versions for the same server, by the name that its runtime uses. All are pinned, or none."""
    machine: str | None = None
    """The only machine that it may run on."""
    machines: int | None = None
    """How many one replica spans, each with `gpus`. None takes the version's default."""
    same: str | None = None
    """What all those machines must share, which is "rack" or nothing."""
    priority: int = 0
    preemptible: bool = False
    """It gives way to a start of a higher priority."""
    part: int | None = None
    """The rank whose part of `version` it pins. None is the whole version."""
    team: str = ""
    """That of the token that asked. A deployment's is in its name instead, so ask `teams.team_of`."""
    gpu_shares: int = 0
    """A Pod's MIG devices, time slices and claimed GPUs. Only quotas count them. It needs format 4."""
    claims: dict[str, int] = {}
    """How many of those are in each DRA claim, by its UID. Pods that share one are charged for it once."""
    keep_if_damaged: bool = False
    """Its server runs on if its copy is found damaged. It needs format 5."""
    edition: int = 0
    """Each restart of its deployment raises it, in all of the deployment's releases. It needs format 6."""

    @property
    def charged_gpus(self) -> int:
        """What it counts for in a quota, on one machine."""
        return (self.gpus or 0) + self.gpu_shares

    @property
    def copy(self) -> str:
        """The name of what it holds of its main version."""
        return copy_name(self.version, self.part)

    @property
    def versions(self) -> tuple[str, ...]:
        """The name of every copy that it pins, once each, the main one first. A part has its own name."""
        main = self.version if self.part is None else self.copy
        if not self.with_versions:
            return (main,)
        return tuple(dict.fromkeys((main, *self.with_versions.values())))

    @property
    def models(self) -> tuple[str, ...]:
        return tuple(map(model_of, (self.version, *self.with_versions.values())))

    @property
    def replica_gpus(self) -> int:
        return (self.gpus or 0) * (self.machines or 1)

    def of_copy(self, copy: str) -> "StartSpec":
        return replace(self, version=version_of(copy), part=part_of(copy))

    def for_rank(self, rank: int, terms: Terms) -> "StartSpec":
        """What one member asks for. Parts fit only the number of machines that they were cut for."""
        return replace(self, part=rank) if len(terms.parts) == self.machines else self

    @property
    def whole(self) -> "StartSpec":
        """What the replica asked for, which is the same for all its members."""
        return self if self.part is None else replace(self, part=None)

    def gives_way_to(self, other: "StartSpec") -> bool:
        return self.preemptible and self.priority < other.priority

    def reloads_to(self, other: "StartSpec") -> bool:
        """Whether they differ in nothing but the version."""
        return replace(self, version=other.version) == other

    def ranked_as(self, other: "StartSpec") -> "StartSpec":
        return replace(self, priority=other.priority, preemptible=other.preemptible)

    def as_of(self, other: "StartSpec") -> "StartSpec":
        """With the other's rank and edition, which all the releases of a deployment share."""
        return replace(self, priority=other.priority, preemptible=other.preemptible, edition=other.edition)

    def with_defaults(self, gpus: int | None, machines: int) -> "StartSpec":
        """A replica of one machine has no `machines` unless that overrides its version's default."""
        size = self.machines or machines
        return replace(
            self,
            gpus=gpus if self.gpus is None else self.gpus,
            machines=None if size == machines == 1 else size,
            same=self.same if size > 1 else None,
        )

    def check(self) -> None:
        size = len(json.encode([self.params, self.labels, *self.with_versions.items()]))
        if size > MAX_SPEC_BYTES:
            message = f"`params`, `labels` and `with` take {size} bytes; the limit is {MAX_SPEC_BYTES}"
            raise WeightlineError(Code.TOO_LARGE, message)
        if any("\0" in value for value in self.params.values()):
            message = "`params` become a server's arguments, so cannot hold a NUL"
            raise WeightlineError(Code.BAD_REQUEST, message)
        for name in self.with_versions:
            if not _WITH_NAME.fullmatch(name):
                message = (
                    f"{shown(name)} cannot name a version under `with`: use letters, digits, '_' and '-'"
                )
                raise WeightlineError(Code.BAD_REQUEST, message)


class Owner(Data):
    """A Kubernetes Pod that holds a start's pin, in place of a server that the agent launches."""

    namespace: str
    name: str
    uid: str


class CopySource(OpenEnum):
    """Where a start's copy was when the start was made, nearest first."""

    MEMORY = "memory"
    DISK = "disk"
    PEER = "peer"
    ORIGIN = "origin"


class Delay(Data):
    """Something that held a start up. It lasted at least from `since` to `until`, in Unix seconds."""

    reason: Reason
    since: float
    until: float


class Reloaded(Data):
    """When a start's `spec` last followed its server to another version."""

    at: float
    position: tuple[int, int]
    """The catalog's generation and revision then. Reports of no later orders may name the version before."""


class Role(Data):
    """Whether a deployment's replica is kept out of service, and the decision that last changed that."""

    stands_aside: bool = False
    since: Stamp = ()


IN_SERVICE = Role()
"""That of most starts. Only this very object is left out of a message as a default."""


class Member(Data):
    """A start's place in a replica of several machines."""

    group: str
    """The replica's id."""
    rank: int
    machines: tuple[str, ...] = ()
    """By rank. They are committed with `placed`, as are the fields below."""
    hosts: tuple[str, ...] = ()
    head_port: int = 0


def member_id(group: str, rank: int) -> str:
    return f"{group}-r{rank}"


class Seat(Data):
    """What a replica's record repeats of one member, so that events and history need no other record."""

    state: State
    machine: str | None = None
    gpus: tuple[int, ...] = ()
    model_dir: str | None = None
    incarnation: int = 0


class Group(Data):
    """What only a replica of several machines has."""

    seats: tuple[Seat, ...]
    """By rank."""
    fate: State | None = None
    """How the replica will end, once a member has. Its `reason` then stays as it is."""
    culprit: int = 0
    """The rank whose end decided that."""
    adopted: bool = False
    """It was found running, so members that have no record may yet be heard of."""


class Start(Data, tag="start"):
    """The catalog's record of one replica, or of one machine's part in a replica of several.

    Such a replica has a `group`, but no machine or GPUs. Its members have those, and clients never see them.
    """

    name: str
    """The start's id. Ids sort by time of creation."""
    spec: StartSpec
    state: State
    created_at: float
    machine: str | None = None
    attempt: int = 0
    gpus: tuple[int, ...] = ()
    incarnation: int = 0
    """The machine's incarnation when `placed` was committed. Only that agent process may launch it."""
    endpoint: str | None = None
    model_dir: str | None = None
    reason: Reason | None = None
    deployment: str | None = None
    fetched: bool = False
    """Whether it had to wait for bytes to reach a machine."""
    decisions: tuple[str, ...] = ()
    """Why each of the latest attempts went where it did."""
    fetched_at: float | None = None
    placed_at: float | None = None
    running_at: float | None = None
    stop_at: float | None = None
    """Set while traffic drains from a `stopping` server. It gets SIGTERM once this is cleared."""
    ended_at: float | None = None
    owner: Owner | None = None
    cache_dir: str | None = None
    """The folder on its machine that its runtime sees as `{cache_dir}`."""
    drain_s: float | None = None
    """How long the drain lasts. Schedulers time it themselves, because the wall clock may be set."""
    source: CopySource | None = None
    delays: tuple[Delay, ...] = ()
    member: Member | None = None
    group: Group | None = None
    reload: Wanted | None = None
    """The weights that its running server is to take in place of those in `spec`. Its name is `MAIN`."""
    has_turn: bool = False
    """It has left the endpoints, to drain and then to take `reload`."""
    reloaded: Reloaded | None = None
    cache_from: str | None = None
    """The version whose `{cache_dir}` its own begins as a copy of, if its machine has yet to make that."""
    site: str = ""
    """The site that runs it, if this one was only asked."""
    shown: bytes = b""
    """That site's latest view of it, in MessagePack."""
    awaited_gpus: tuple[int, ...] = ()
    """The GPUs that it gets once preemptible starts have left them. Until then it is queued, with none."""
    yields_to: str | None = None
    """The start for which it is being preempted. While it is `running`, that can still be called off."""
    launched_as: str | None = None
    """The lost start whose server it has adopted. It needs level 3."""
    deployment_id: Stamp = ()
    disowned: bool = False
    """Its deployment has been deleted, so it is nothing to a later one of that name."""
    given_back: bool = False
    """It was refused to the site that was asked for it, which may have had it run elsewhere."""
    request: str = ""
    """A hash of the key of its request for `anywhere`. Its machine keeps that through any restore."""
    wanted_at: float | None = None
    """When its deployment first lacked it, if that was before it could be made."""
    failure: Reason | None = None
    """It failed while queued, and is `stopping` until its prestarted process has gone. It needs format 5."""
    standby: bool = False
    """It has no requests and is in no list of endpoints, so it may be killed. It needs format 5."""
    stands_down: bool = False
    """It is to be a standby, but may still have requests. `stop_at` is set while it drains."""
    role_since: Stamp = ()
    activated_at: float | None = None
    """When it last ceased to be a standby."""
    ports: dict[str, int] = {}
    """Its server's further ports. If a leader of 0.8.0 drops them, the next one has them from a report."""
    to_replace: bool = False
    """How 0.9.0 recorded a restart. Nothing sets it, and only `editions.carry_over` acts on it."""
    lost_with: tuple[str, ...] = ()
    """The attachments that its server had been given when it was lost."""

    @property
    def waits_from(self) -> float:
        return self.wanted_at or self.activated_at or self.created_at

    @property
    def ready_at(self) -> float | None:
        """When the wait for it ended."""
        return self.running_at and max(self.running_at, self.activated_at or 0.0)

    @property
    def stands_aside(self) -> bool:
        return self.standby or self.stands_down

    @property
    def role(self) -> Role:
        return (
            Role(self.stands_aside, self.role_since) if self.stands_aside or self.role_since else IN_SERVICE
        )

    @property
    def why_aside(self) -> Reason | None:
        return STANDING_BY if self.standby else STANDING_DOWN if self.stands_down else None

    @property
    def trouble(self) -> Reason | None:
        """Its reason, unless that says only that it stands aside."""
        is_well = self.reason is None or self.reason.cause in (STANDING_BY.cause, STANDING_DOWN.cause)
        return None if is_well else self.reason

    @property
    def is_hidden(self) -> bool:
        """Whether clients of this site never see it."""
        return self.member is not None or self.given_back

    @property
    def server_id(self) -> str:
        """The id by which its machine knows its server."""
        return self.launched_as or self.name

    @property
    def is_serving(self) -> bool:
        """Only what the leader has committed is alike on every controller, and is taken back by an event."""
        return self.state is State.RUNNING and self.reason is None

    @property
    def is_plain(self) -> bool:
        """It belongs to nothing, has no trouble, and is not draining, preempting, preempted or reloading."""
        belongs = self.deployment or self.member or self.group
        is_changing = self.awaited_gpus or self.yields_to or self.reload or self.has_turn
        return not (belongs or self.reason or is_changing) and self.stop_at is None

    @property
    def is_dispensable(self) -> bool:
        """Whether it is a standby whose GPUs and copies count as free. One that will not die holds them."""
        return self.standby and not (self.reason and self.reason.cause in (UNKILLABLE, DAEMON_NOT_STOPPED))

    def gives_way_to(self, other: "Start") -> bool:
        return not other.standby and (self.standby or self.spec.gives_way_to(other.spec))

    @property
    def booked_gpus(self) -> tuple[int, ...]:
        return self.gpus or self.awaited_gpus

    @property
    def next_version(self) -> str | None:
        is_coming = self.reload and self.reload.goal is not Goal.GONE and self.state is State.RUNNING
        return self.reload.version if self.reload and is_coming else None

    @property
    def is_loading(self) -> bool:
        """Whether its server has been told to take `reload`, and may be between the two releases."""
        return self.reload is not None and self.reload.goal is Goal.LOADED

    @property
    def preemption(self) -> Reason | None:
        if self.yields_to is None:
            return None
        why = "since it only stands by" if self.standby else "of a higher priority"
        return Reason(Code.NO_CAPACITY, f"it gives way to {self.yields_to}, {why}", PREEMPTED)

    def serves_an_outside_server(self, default_runtime: str | None) -> bool:
        """We cannot stop such a server, so only the start's owner knows when its copy may be evicted."""
        return self.owner is not None or (self.spec.runtime or default_runtime) in PIN_RUNTIMES

    @property
    def claimed(self) -> bool:
        """Whether it belongs to a Pod that has reached its node."""
        return self.owner is not None and self.spec.machine is not None

    @property
    def machines(self) -> tuple[str, ...]:
        """All that it is on, by rank."""
        if self.group:
            return tuple(seat.machine for seat in self.group.seats if seat.machine)
        return (self.machine,) if self.machine else ()

    @property
    def rank(self) -> int:
        return self.member.rank if self.member else 0

    @property
    def replica_id(self) -> str:
        """The id that clients know."""
        return self.member.group if self.member else self.name

    def of_rank(self, reason: Reason) -> Reason:
        """A member's reason, as its replica gives it."""
        return replace(reason, message=f"rank {self.rank}: {reason.message}")

    def new_members(self) -> list["Start"]:
        """Those of a new replica of several machines, which have no machines yet."""
        return [
            replace(self, name=member_id(self.name, rank), member=Member(self.name, rank), group=None)
            for rank in range(self.spec.machines or 1)
        ]

    def seconds(self, now: float) -> dict[str, float]:
        """How long each step took. A step lasts until the next one that happened."""
        if self.state is State.REFUSED:
            return {}
        first = "fetching" if self.fetched else "verifying"
        wanted_at = None if self.activated_at else self.wanted_at
        taken, step, began = {}, "waiting" if wanted_at else first, wanted_at or self.created_at
        for following, at in (
            (first, wanted_at and self.created_at),
            ("pinning", self.fetched_at),
            ("starting", self.placed_at),
            ("running", self.running_at),
            ("", self.ended_at or now),
        ):
            if at is not None:
                taken[step], step, began = max(0, round(1000 * (at - began))) / 1000, following, at
        return taken


class EndedStart(Data, tag="ended"):
    """Kept apart from live starts, out of the image."""

    name: str
    start: Start


class RefusedCall(Data):
    """A call that a controller refused before it had made a command of it."""

    call: str
    reason: Reason


class Request(Data, tag="request"):
    """Remembers the answer to an idempotency key."""

    name: str
    body_digest: str
    start_ids: tuple[str, ...]
    refusal: Reason | None = None
    following: int = 0
    """How many ids follow the last of `start_ids` in a row. From format 2 on, this keeps the record small."""
    deployment: bytes = b""
    """The `Deployment` as the request left it, in MessagePack."""
    refused: Start | None = None
    """The first of its starts that was refused. The later ones differ only in their ids."""
    brief: bool = False
    """No caller repeats it after some minutes, so it may be deleted early."""
    saving: str = ""
    """The version whose save took this key before it claimed the name at the origin."""
    held: bytes = b""
    """For another site's share: the whole request, which that site asks back if it is restored."""
    spent_on: RefusedCall | None = None

    @classmethod
    def of(cls, name: str, body_digest: str, starts: Sequence[Start], refusal: Reason | None) -> "Request":
        refused = next((start for start in starts if start.state is State.REFUSED), None)
        ids = tuple(start.name for start in starts)
        return cls(name, body_digest, ids, refusal, refused=refused and _abridged(refused))

    def refused_starts(self) -> dict[str, Start]:
        """A flood of refused starts pushes them out of the history, but their key must still give them."""
        if self.refused is None:
            return {}
        ids = self.all_start_ids
        return {id: replace(self.refused, name=id) for id in ids[ids.index(self.refused.name) :]}

    @property
    def all_start_ids(self) -> tuple[str, ...]:
        return self.start_ids + (_ids_after(self.start_ids[-1], self.following) if self.following else ())

    def shortened(self) -> "Request":
        first, rest = self.start_ids[:1], self.start_ids[1:]
        if rest and _START_ID.fullmatch(first[0]) and rest == _ids_after(first[0], len(rest)):
            return replace(self, start_ids=first, following=len(rest))
        return self


def _abridged(start: Start) -> Start:
    """No answer shows labels or params, which can be large. A reason may repeat the labels."""
    reason = start.reason and replace(start.reason, message=start.reason.message[:_KEPT_CHARACTERS])
    return replace(start, spec=replace(start.spec, labels={}, params={}), reason=reason)


def _ids_after(id: str, count: int) -> tuple[str, ...]:
    number = int(id[-5:], 16)
    return tuple(f"{id[:-5]}{(number + step) % 0x100000:05x}" for step in range(1, count + 1))
