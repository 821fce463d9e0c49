"""A number of replicas to keep running."""

import hashlib
from collections.abc import Callable
from typing import TypeVar

from msgspec import UNSET, UnsetType, field, msgpack
from msgspec.structs import asdict, replace

from weightline.records.base import Data, Stamp
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.shared_caches import SharedCache
from weightline.records.starts import StartSpec

T = TypeVar("T")

NO_SOURCE = "no_source"
"""The origin has lost a file of the release, and no machine can give it."""
UNPLACEABLE = "unplaceable"
"""The cause in a deployment's reason while no machine of the fleet could ever run its release."""
KEEPS_FAILING = "keeps_failing"
"""The cause while its replicas fail, time after time, before they serve."""
CRASH_LOOP = "crash_loop"
"""The cause while they end, time after time, soon after they have begun to serve."""
UNKNOWN_AT_MOST_S = 30.0
"""After a restore. The leader waits for reports for half as long."""
ABSENT = "absent"
"""The `etag` of a deployment that does not exist."""


class RollLimits(Data):
    """How far a roll may exceed or fall short of the count, and how long a replica drains."""

    max_surge: int | None = None
    """Replicas above the count during a roll. None is a quarter of the count, rounded up."""
    max_unavailable: int = 0
    drain_s: float = 5.0
    """How long a replica is `stopping` before it gets SIGTERM."""
    min_ready_s: float | None = None
    """How long a new replica must serve before an old one goes. It needs format 3.

    Never 0, which would be encoded, so that a controller of 0.6.0 would work out another `etag`.
    """

    def check(self) -> None:
        if self.max_surge == 0 and self.max_unavailable == 0:
            message = "with `max_surge` and `max_unavailable` both 0 no roll could begin; raise one"
            raise WeightlineError(Code.BAD_REQUEST, message)


class Given(Data):
    """What a deployment's writes have given, where its `spec` cannot show that."""

    gpus: bool = False
    machines: bool = False
    """Whether each stays with another version, even if it equals this one's default."""
    same: str | None = None
    """It has no effect while a replica has one machine."""

    @classmethod
    def in_spec(cls, spec: StartSpec) -> "Given":
        return cls(spec.gpus is not None, spec.machines is not None, spec.same)

    def values_in(self, spec: StartSpec) -> dict[str, int | str]:
        values: dict[str, int | str | None] = {
            "gpus": spec.gpus if self.gpus else None,
            "machines": (spec.machines or 1) if self.machines else None,
            "same": spec.same or self.same,
        }
        return {name: value for name, value in values.items() if value is not None}


class Release(Data):
    """One that a deployment has had."""

    spec: StartSpec
    set_at: float | None
    """None if it was set before such times were kept."""
    served: bool
    """It came to serve, and was not fallen back from."""
    given: Given | None = None
    """None if it was left before this was kept."""
    interrupted: bool = False
    """A `rollback` ended the roll to it, which was no canary and had not halted."""


class Desired(Data):
    """What was asked of a deployment. A release is one value of `spec`."""

    name: str
    spec: StartSpec
    replicas: int
    limits: RollLimits
    updated_at: float
    """When any of the other fields last changed."""
    canary: int | None = None
    """Only this many replicas move to `spec`. It needs format 3."""
    reload: bool = False
    """Running servers take `spec` through `on_load`, and go back the same way. It needs format 3."""
    given: Given = Given()
    standby: int = 0
    """The most replicas that are kept ready beside the count, on idle GPUs. It needs format 5."""

    @property
    def most_replicas(self) -> int:
        """The count with its surge."""
        surge = self.limits.max_surge
        return self.replicas + (-(-self.replicas // 4) if surge is None else surge)

    @property
    def etag(self) -> str:
        """Changes with the desired state and with nothing else, also across a deletion or a restore."""
        newer = filter(None, [self.canary, self.reload, self.standby and {"standby": self.standby}])
        fields = [replace(self.spec, edition=0), self.replicas, self.limits, self.updated_at, *newer]
        return hashlib.blake2b(msgpack.encode(fields, order="sorted"), digest_size=8).hexdigest()


class Wish(Desired):
    """All that says which releases should run. Its machines keep it, for a catalog that loses it."""

    id: Stamp = ()
    """When it was made, which tells it from others of its name. It needs format 4."""
    revision: Stamp = ()
    """When any field of the wish but `copied` last changed."""
    copied: Stamp = ()
    """The latest `revision` that a machine has given back since the last restore."""
    last_good: StartSpec | None = None
    """The release that last served alone. It stands in for `spec`, and runs beside a canary."""
    previous: StartSpec | None = None
    """The good release before `last_good`, kept until that one has shown that it does not crash."""
    earlier: tuple[Release, ...] = ()
    """The latest releases before `spec`, oldest first."""
    released_at: float | None = None
    rolled_back: bool = False
    """A `rollback` chose `spec`, and so gave up the release before it."""
    has_served: bool = False
    """A replica of `spec` has been relied on, so from then on `spec` replaces losses unless it fails."""
    halted: bool = False
    """The servers of `spec` kept failing, so `last_good` runs until a retry has served."""
    why_halted: Reason | None = field(default=None, name="rollback")
    """`reason` repeats this, and adds what is wrong now."""


class Deployment(Wish, tag="deployment"):
    """What was asked for, and what the scheduler has learnt. A leader of 0.7.0 reads and writes it too."""

    standing: int = 0
    """How many replicas had come to run before the present roll. `last_good` replaces losses up to this."""
    shed: int = 0
    """How many replicas that a lower count has no use for have yet to go."""
    reason: Reason | None = None
    stuck: tuple[str, ...] = ()
    """The replicas whose processes will not end. They count for nothing, and nothing waits for them."""
    room_due: dict[str, int] = {}
    """By machine, how many free GPUs it keeps for itself."""
    room_after_failure: bool = False
    """A failure freed them, so a higher priority may take them."""
    turn: int | None = None
    """Its place in the queue for GPUs, while it lacks room."""
    room_awaited: dict[str, int] = {}
    """By machine, how many GPUs it has reserved for that turn."""
    room_lent: int = 0
    """How many of those others have been given meanwhile."""
    granted: int | None = None
    """How many replicas its team's quota has let in. None while no quota binds it, or after a restore."""
    wanted: tuple[tuple[float, int], ...] = ()
    """Since when it has lacked how many replicas, oldest first."""
    why_fewer_standbys: Reason | None = None
    activations: int = 0
    saved_s: float = 0.0
    """How long the standbys that were activated had spent on starting, in all."""

    failures: int = 0
    """Servers that ended before they had served, since the count was last served in full."""
    crashes: int = 0
    """Servers that ended soon after they had begun to serve, since the release was last steady."""
    failed_loads: int = 0
    """Servers that ended in `on_load`, since the release was set."""
    rounds: int = 0
    """How many times in a row replacements have had to pause. The pause doubles with each."""
    failed_on: dict[str, int] = {}
    """`failures` and `crashes` by machine, for the first few machines."""
    lived_s: float | None = None
    """The longest that any of those servers had run, if that is known."""
    unsound: tuple[str, ...] = ()
    """Machines on which `spec` failed before it came to serve on another. They are tried last."""
    retry: str | None = None
    """The latest replica of `spec` that was started during the halt."""

    restored: bool = False
    """The catalog has lost writes, and those since have yet to confirm its release."""
    basis: Stamp = ()
    """After a restore, a machine's wish of an earlier revision is known to be out of date."""
    named: tuple[str, ...] = ()
    """The fields that writes have named since the last restore. No machine's wish replaces those."""
    count_is_floor: bool = False
    """Its named count was not meant to stop any replica, so a machine's wish for more of them holds."""
    unknown_since: float = 0.0
    """When the catalog was restored, until the leader has heard which replicas run today."""
    adopted: bool = False
    """The catalog had lost it altogether, and it is made up from the replicas that were found running."""
    guessed: tuple[str, ...] = ()
    """The replicas that were started on the backup's word."""
    superseded: bool = False
    """A machine's wish has replaced other settings that the backup had."""
    stale: bool = False
    """A lasting fact or a running replica shows that the backup's release is out of date."""
    shared_cache: SharedCache | None = None
    """It is no part of the wish, since its loss costs only time. It needs format 5."""

    @property
    def desired(self) -> Desired:
        return Desired(*(getattr(self, name) for name in Desired.__struct_fields__))

    @property
    def wish(self) -> Wish:
        return Wish(*(getattr(self, name) for name in Wish.__struct_fields__))

    @property
    def is_vouched_for(self) -> bool:
        """Whether it is the copy of a machine's wish, and nothing shows that there was a later one."""
        return bool(self.copied) and self.copied >= self.basis and not self.stale

    @property
    def wish_to_keep(self) -> Wish | None:
        """What its machines are told. They would give a backup's word back as if it were their own."""
        return self.wish if self.revision and (self.is_vouched_for or not self.restored) else None

    @property
    def gone_back_from(self) -> list[str]:
        """The versions of its history that were last set between two settings of another one."""
        line: list[str] = []
        versions = [*(release.spec.version for release in self.history), self.spec.version]
        for version in versions:
            line = [*(line[: line.index(version)] if version in line else line), version]
        return [version for version in dict.fromkeys(versions) if version not in line]

    def may_run(self, spec: StartSpec) -> bool:
        """Whether that is the last good release, or one of a roll from it."""
        releases = [self.spec, *(release.spec for release in reversed(self.history))]
        if self.last_good in releases:
            del releases[releases.index(self.last_good) :]
        return spec.whole.as_of(self.spec) in (*releases, self.last_good)

    def accounts_for(self, spec: StartSpec) -> bool:
        """Whether a server of it is no sign of a lost write. One of an earlier release may still drain."""
        earlier = [release.spec for release in self.history] if self.is_vouched_for else []
        return self.may_run(spec) or spec.whole.as_of(self.spec) in earlier

    @property
    def target(self) -> StartSpec:
        """The release that is to make up the count."""
        return self.last_good if self.halted and self.last_good else self.spec

    @property
    def fallback(self) -> StartSpec | None:
        """The release that a halt goes back to."""
        return self.previous if self.last_good == self.spec else self.last_good

    @property
    def having_served(self) -> "Deployment":
        """With `spec` as the good release, on probation."""
        return replace(self, last_good=self.spec, previous=None if self.rolled_back else self.fallback)

    def with_releases(self, change: Callable[[StartSpec], StartSpec]) -> "Deployment":
        return replace(
            self,
            spec=change(self.spec),
            last_good=self.last_good and change(self.last_good),
            previous=self.previous and change(self.previous),
            earlier=tuple(replace(each, spec=change(each.spec)) for each in self.earlier),
        )

    @property
    def history(self) -> tuple[Release, ...]:
        """`earlier`, or what can be told of it from a record that 0.6.0 wrote."""
        good = (spec for spec in (self.previous, self.last_good) if spec and spec != self.spec)
        return self.earlier or tuple(Release(spec, None, True) for spec in good)

    @property
    def previous_release(self) -> StartSpec | None:
        """Where `rollback` goes: the latest release before `spec` that served, unless it undoes another."""
        if self.earlier and self.earlier[-1].interrupted and not (self.halted or self.canary):
            return self.earlier[-1].spec
        served = (each.spec for each in reversed(self.earlier) if each.served and each.spec != self.spec)
        return self.fallback or next(served, None)

    @property
    def needed_versions(self) -> tuple[str, ...]:
        """Those that it keeps against `retire`, at any count. A release that has halted may be given up."""
        return (*self.target.versions, *(self.last_good or self.target).versions)

    @property
    def needs_operator(self) -> bool:
        """Whether `spec` is failing, or fits no machine. The API calls this `halted`."""
        return self.halted or (self.reason is not None and self.reason.cause == UNPLACEABLE)

    @property
    def has_arrived(self) -> bool:
        """Whether no roll is left to finish, unless it is a canary's."""
        is_done = self.has_served if self.canary else self.last_good in (None, self.spec)
        return not self.needs_operator and (is_done or not self.replicas)

    def as_restored(self, now: float, changed_at: Stamp = ()) -> "Deployment":
        """The record that a backup's becomes. `changed_at` is when it was given another release."""
        return replace(
            self,
            restored=True,
            basis=max(self.basis if self.restored else self.revision, changed_at),
            copied=(),
            named=(),
            adopted=False,
            guessed=(),
            superseded=False,
            stale=self.stale or bool(changed_at),
            unknown_since=now,
            granted=None,
            wanted=(),
        )

    @property
    def as_shown(self) -> "Deployment":
        """With only what a reply shows, since that is kept for a day under the key of each write."""
        earlier = tuple(Release(spec, None, True) for spec in [self.previous_release] if spec)
        return Deployment(**asdict(self.desired), earlier=earlier, halted=self.halted, reason=self.reason)


class Tombstone(Data):
    """Every deployment of its name that was made before `at` has been deleted."""

    at: Stamp
    drain_s: float = RollLimits().drain_s


class DeletedDeployments(Data, tag="deleted_deployments"):
    """What the catalog knows of those that it has no record of, since their servers may yet be found."""

    generation: int = 0
    """That of `names`, `detached` and `stopped`. Before it, a lost write may have used any again."""
    names: tuple[str, ...] = ()
    """The latest deletions, for the servers that cannot say which deployment of that name is theirs."""
    name: str = "latest"
    tombstones: dict[str, Tombstone] = {}
    detached: tuple[str, ...] = ()
    """The latest attachments that were detached while a server might have them off the record."""
    stopped: tuple[tuple[str, str], ...] = ()
    """Likewise the latest versions that were stopped, each with the team whose starts were meant, if any."""
    voided: dict[str, Stamp] = {}
    """By attachment, the latest revision that a lost write has detached."""
    changed_at: dict[str, Stamp] = {}
    """When each deployment that the backup lacks was last given a release."""
    restored: bool = False
    """The catalog has lost writes at some time."""
    unknown_since: float = 0.0
    """When the catalog was restored, until the leader has heard which deployments run today."""
    awaits_unheard: bool = False
    """From then until the machines that were not alive in the backup have been silent for `dead_after_s`."""
    awaits_facts: bool = False
    """Only the origin can say what was retired or deleted since the backup, so nothing new may start yet."""

    def in_generation(self, generation: int) -> "DeletedDeployments":
        if generation == self.generation:
            return self
        return replace(self, generation=generation, names=(), detached=(), stopped=())


class DeploymentChanges(Data):
    """A partial update, with the rules of JSON Merge Patch: what is unset stays, and None is the default."""

    version: str | UnsetType = UNSET
    replicas: int | UnsetType = UNSET
    gpus: int | UnsetType | None = UNSET
    runtime: str | UnsetType | None = UNSET
    params: dict[str, str | None] | UnsetType | None = UNSET
    labels: dict[str, str | None] | UnsetType | None = UNSET
    max_surge: int | UnsetType | None = UNSET
    max_unavailable: int | UnsetType | None = UNSET
    drain_s: float | UnsetType | None = UNSET
    with_versions: dict[str, str | None] | UnsetType | None = UNSET
    min_ready_s: float | UnsetType | None = UNSET
    canary: int | UnsetType | None = UNSET
    machines: int | UnsetType | None = UNSET
    same: str | UnsetType | None = UNSET
    priority: int | UnsetType | None = UNSET
    preemptible: bool | UnsetType | None = UNSET
    reload: bool | UnsetType | None = UNSET
    standby: int | UnsetType | None = UNSET

    def as_new(self, name: str, needs_count: bool = True) -> Desired:
        if self.version is UNSET or (needs_count and self.replicas is UNSET):
            message = f"there is no deployment called {name}; a new one needs --version and --replicas"
            raise WeightlineError(Code.UNKNOWN_DEPLOYMENT, message)
        return self.applied_to(Desired(name, StartSpec(self.version), 0, RollLimits(), 0.0), None)

    def applied_to(self, before: Desired, default_gpus: int | None, default_machines: int = 1) -> Desired:
        """The whole desired state afterwards. The defaults are the old version's."""
        old, limits = before.spec, before.limits
        version, defaults = _changed(old.version, self.version, old.version), RollLimits()
        given = Given(
            _is_given(before.given.gpus, self.gpus),
            _is_given(before.given.machines, self.machines),
            _changed(old.same or before.given.same, self.same, None),
        )
        gpus, machines = _changed(old.gpus, self.gpus, None), _changed(old.machines, self.machines, None)
        # If the old version's default applied, so does the new version's.
        if version != old.version and self.gpus is UNSET:
            given = replace(given, gpus=given.gpus or gpus != default_gpus)
            gpus = gpus if given.gpus else None
        if version != old.version and self.machines is UNSET:
            given = replace(given, machines=given.machines or (machines or 1) != default_machines)
            machines = (machines or 1) if given.machines else None
        spec = replace(
            old,
            version=version,
            gpus=gpus,
            machines=machines,
            same=given.same
            if (version, machines) != (old.version, old.machines) or (machines or 1) > 1
            else None,
            runtime=_changed(old.runtime, self.runtime, None),
            priority=_changed(old.priority, self.priority, 0),
            preemptible=_changed(old.preemptible, self.preemptible, False),
            params=_edited(old.params, self.params),
            labels=_edited(old.labels, self.labels),
            with_versions=_edited(old.with_versions, self.with_versions),
        )
        limits = RollLimits(
            _changed(limits.max_surge, self.max_surge, defaults.max_surge),
            _changed(limits.max_unavailable, self.max_unavailable, defaults.max_unavailable),
            _changed(limits.drain_s, self.drain_s, defaults.drain_s),
            _changed(limits.min_ready_s, self.min_ready_s, None) or None,
        )
        spec.check()
        limits.check()
        # These two belong to their release, so another restarts all replicas unless it says otherwise.
        is_same = spec.with_defaults(default_gpus, default_machines).ranked_as(old) == old
        canary = _changed(before.canary if is_same else None, self.canary, None)
        reload = _changed(before.reload and is_same, self.reload, False)
        replicas = _changed(before.replicas, self.replicas, 0)
        before = replace(before, standby=_changed(before.standby, self.standby, 0))
        return replace(
            before, spec=spec, replicas=replicas, limits=limits, canary=canary, reload=reload, given=given
        )


def _is_given(was: bool, value: int | UnsetType | None) -> bool:
    return was if value is UNSET else value is not None


def _changed(present: T, given: T | UnsetType | None, default: T) -> T:
    return present if given is UNSET else default if given is None else given


def _edited(present: dict[str, str], edits: dict[str, str | None] | UnsetType | None) -> dict[str, str]:
    if edits is UNSET:
        return present
    after = {} if edits is None else present | edits
    return {name: value for name, value in sorted(after.items()) if value is not None}
