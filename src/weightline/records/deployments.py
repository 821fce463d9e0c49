"""A number of replicas to keep running."""

import hashlib
from typing import TypeVar

from msgspec import UNSET, UnsetType, field, msgpack
from msgspec.structs import replace

from weightline.records.base import Data
from weightline.records.reasons import Code, Reason, WeightlineError
from weightline.records.starts import StartSpec

T = TypeVar("T")

UNPLACEABLE = "unplaceable"
"""The cause in a deployment's reason while no machine of the fleet could ever run its release."""
KEEPS_FAILING = "keeps_failing"
"""The cause while its replicas fail, time after time, before they serve."""
CRASH_LOOP = "crash_loop"
"""The cause while they end, time after time, soon after they have begun to serve."""
ON_TRIAL = "on_trial"
"""The cause while a rollback may yet be taken back, since machines may be at fault."""
UNKNOWN_AT_MOST_S = 30.0
"""After a restore. The leader waits for reports for half as long, but one of 0.5.0 never says that it has."""


class RollLimits(Data):
    """How far a roll may exceed or fall short of the count, and how long a replica drains."""

    max_surge: int | None = None
    """Replicas above the count during a roll. None is a quarter of the count, rounded up."""
    max_unavailable: int = 0
    drain_s: float = 5.0
    """How long a replica is `stopping` before it gets SIGTERM."""

    def check(self) -> None:
        if self.max_surge == 0 and self.max_unavailable == 0:
            message = "with `max_surge` and `max_unavailable` both 0 no roll could begin; raise one"
            raise WeightlineError(Code.BAD_REQUEST, message)


class Trial(Data):
    """A roll waits to see whether the good release fails where the new one did."""

    machine: str
    replica: str | None = None
    lasts_s: float = 0.0
    """How long it must run, if the new release's servers ended only after they were ready."""
    after_roll: bool = False
    """The release was `last_good` until this trial began, and will be again if it is cleared."""
    suspends: bool = False
    """Ready servers ended on several machines. That is seldom their fault, so it shows as a halt."""


class Deployment(Data, tag="deployment"):
    """What was asked for, and what the scheduler has learnt of it. A release is one value of `spec`."""

    name: str
    spec: StartSpec
    replicas: int
    limits: RollLimits
    updated_at: float
    """When `spec`, `replicas` or `limits` last changed."""
    last_good: StartSpec | None = None
    """The release that last served at full count: what a halted roll goes back to."""
    previous: StartSpec | None = None
    """The good release before `last_good`, kept until that one has shown that it does not crash."""
    failures: int = 0
    """Servers that ended before they had served, since the count was last served in full."""
    crashes: int = 0
    """Servers that ended soon after they had begun to serve, since the release was last steady."""
    rounds: int = 0
    """How many times in a row replacements have had to pause. The pause doubles with each."""
    shows_halt: bool = field(default=False, name="halted")
    """It is `halted` or `is_suspended`. To 0.5.0, which knows no trial, both are a final halt."""
    reason: Reason | None = None
    restored: bool = False
    """It has not been set since the catalog lost writes, so its count and spec may be out of date."""
    unknown_since: float = 0.0
    """When the catalog was restored, until the leader has heard which replicas run today."""
    adopted: bool = False
    """The catalog had lost it altogether, and it is made up from the replicas that were found running."""
    standing: int = 0
    """How many replicas had come to run before the present roll. `last_good` replaces losses up to this."""
    stuck: tuple[str, ...] = ()
    """The replicas whose processes will not end. They count for nothing, and nothing waits for them."""
    failed_on: dict[str, int] = {}
    """`failures` and `crashes` by machine, for the first few machines."""
    trials_s: dict[str, float] = {}
    """For each of those machines where a server had been ready, how long a trial there must last."""
    unsound: tuple[str, ...] = ()
    """Machines that ended the good release's ready servers too, in a trial. They are tried last."""
    rollback: Reason | None = None
    """Why it is `halted`, or will be after a `trial`. `reason` repeats this, and adds what is wrong now."""
    trial: Trial | None = None
    has_served: bool = False
    """A replica of `spec` has been relied on, so from then on `spec` replaces losses unless it fails."""
    room_due: dict[str, int] = {}
    """By machine, for how many replicas it claims room that is free, but that it has yet to use."""

    @property
    def halted(self) -> bool:
        """Whether the servers of `spec` kept failing, so that `last_good` runs until `spec` changes."""
        return self.shows_halt and not self.is_suspended

    @property
    def target(self) -> StartSpec:
        """The release that all replicas should run."""
        return self.last_good if self.halted and self.last_good else self.spec

    @property
    def fallback(self) -> StartSpec | None:
        """The release that a halt would go back to."""
        return self.previous if self.last_good == self.target else self.last_good

    @property
    def needed_versions(self) -> tuple[str, ...]:
        """Those that it keeps against `retire`, at any count. A release that has halted may be given up."""
        good = self.last_good or self.target
        return good.versions if self.is_suspended else (*self.target.versions, *good.versions)

    @property
    def most_replicas(self) -> int:
        """The count with its surge."""
        surge = self.limits.max_surge
        return self.replicas + (-(-self.replicas // 4) if surge is None else surge)

    @property
    def needs_operator(self) -> bool:
        """Whether `spec` is not expected to come to run by itself. The API calls this `halted`."""
        return self.shows_halt or (self.reason is not None and self.reason.cause == UNPLACEABLE)

    @property
    def is_taken_over(self) -> bool:
        """Whether the good release replaces all replicas until a trial ends."""
        return self.trial is not None and self.trial.lasts_s > 0 and not self.halted

    @property
    def is_suspended(self) -> bool:
        """Whether it shows as rolled back, unless its trial clears it."""
        return self.trial is not None and self.trial.suspends

    @property
    def has_arrived(self) -> bool:
        """Whether no roll is left to finish. Until then a rollback would go to the release before."""
        return not self.needs_operator and (self.last_good in (None, self.spec) or not self.replicas)

    def is_unknown(self, now: float) -> bool:
        """Whether the replicas on record may still be a backup's."""
        return bool(self.unknown_since) and abs(now - self.unknown_since) < UNKNOWN_AT_MOST_S

    def as_restored(self, now: float) -> "Deployment":
        """The record that a backup's becomes."""
        return replace(self, restored=True, adopted=False, trial=None, unknown_since=now)

    @property
    def as_shown(self) -> "Deployment":
        """With only what a reply shows, since that is kept for a day under the key of each write."""
        desired = self.name, self.spec, self.replicas, self.limits, self.updated_at
        return Deployment(*desired, shows_halt=self.shows_halt, reason=self.reason)

    @property
    def etag(self) -> str:
        """Changes with the desired state and with nothing else, also across a deletion or a restore."""
        desired = msgpack.encode([self.spec, self.replicas, self.limits, self.updated_at], order="sorted")
        return hashlib.blake2b(desired, digest_size=8).hexdigest()


class DeletedDeployments(Data, tag="deleted_deployments"):
    """The latest deletions. After a restore, replicas of these may yet be found running, and must stop."""

    generation: int = 0
    """Earlier deletions do not count, since the name may have been used again in a write that was lost."""
    names: tuple[str, ...] = ()
    name: str = "latest"

    def in_generation(self, generation: int) -> tuple[str, ...]:
        return self.names if generation == self.generation else ()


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

    def as_new(self, name: str) -> tuple[StartSpec, int, RollLimits]:
        if self.version is UNSET or self.replicas is UNSET:
            message = f"there is no deployment called {name}; a new one needs --version and --replicas"
            raise WeightlineError(Code.UNKNOWN_DEPLOYMENT, message)
        return self.applied_to(StartSpec(self.version), 0, RollLimits(), None)

    def applied_to(
        self, old: StartSpec, replicas: int, limits: RollLimits, default_gpus: int | None
    ) -> tuple[StartSpec, int, RollLimits]:
        """The whole desired state afterwards. `default_gpus` is the old version's."""
        version, defaults = _changed(old.version, self.version, old.version), RollLimits()
        # If the old version's default applied, so does the new version's.
        gpus = None if version != old.version and old.gpus == default_gpus else old.gpus
        runtime = _changed(old.runtime, self.runtime, None)
        # Params belong to a runtime, so those that come with another runtime are all that it gets.
        params = {} if self.params and runtime != old.runtime else old.params
        spec = replace(
            old,
            version=version,
            gpus=_changed(gpus, self.gpus, None),
            runtime=runtime,
            params=_edited(params, self.params),
            labels=_edited(old.labels, self.labels),
            with_versions=_edited(old.with_versions, self.with_versions),
        )
        limits = RollLimits(
            _changed(limits.max_surge, self.max_surge, defaults.max_surge),
            _changed(limits.max_unavailable, self.max_unavailable, defaults.max_unavailable),
            _changed(limits.drain_s, self.drain_s, defaults.drain_s),
        )
        spec.check()
        limits.check()
        return spec, _changed(replicas, self.replicas, 0), limits


def _changed(present: T, given: T | UnsetType | None, default: T) -> T:
    return present if given is UNSET else default if given is None else given


def _edited(present: dict[str, str], edits: dict[str, str | None] | UnsetType | None) -> dict[str, str]:
    if edits is UNSET:
        return present
    after = {} if edits is None else present | edits
    return {name: value for name, value in sorted(after.items()) if value is not None}
