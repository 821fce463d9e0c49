"""A deployment's desired state. The leader applies each request to the latest record, so none is lost."""

from typing import TypeVar

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from weightline.policy.scheduler.ledger import Ledger
from weightline.records.deployments import CRASH_LOOP, Deployment, DeploymentChanges, RollLimits
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import StartSpec, State

T = TypeVar("T")


def check_etag(known: Deployment | None, name: str, if_match: tuple[str, ...] | None) -> None:
    if if_match is not None and (known is None or not {"*", known.etag}.intersection(if_match)):
        problem = "has changed since it was read; read it again" if known else "does not exist"
        raise WeightlineError(Code.CONFLICT, f"the deployment {name} {problem}", "etag_mismatch")


def merged(
    ledger: Ledger, name: str, known: Deployment | None, changes: DeploymentChanges
) -> tuple[StartSpec, int, RollLimits]:
    """The whole desired state after a partial update."""
    if known is None:
        if changes.version is UNSET or changes.replicas is UNSET:
            message = f"there is no deployment called {name}; a new one needs a version and replicas"
            raise WeightlineError(Code.UNKNOWN_DEPLOYMENT, message)
        known = Deployment(name, StartSpec(changes.version), changes.replicas, RollLimits(), ledger.now)
    old, defaults = known.spec, RollLimits()
    version, gpus = _changed(old.version, changes.version, old.version), old.gpus
    if version != old.version and (saved := ledger.state.versions.get(old.version)) and gpus == saved.gpus:
        # That was the old version's default, so the new version's default applies.
        gpus = None
    runtime = _changed(old.runtime, changes.runtime, None)
    # Params belong to a runtime, so those that come with another runtime are all that it gets.
    params = {} if changes.params and runtime != old.runtime else old.params
    spec = replace(
        old,
        version=version,
        gpus=_changed(gpus, changes.gpus, None),
        runtime=runtime,
        params=_edited(params, changes.params),
        labels=_edited(old.labels, changes.labels),
    )
    limits = RollLimits(
        _changed(known.limits.max_surge, changes.max_surge, defaults.max_surge),
        _changed(known.limits.max_unavailable, changes.max_unavailable, defaults.max_unavailable),
        _changed(known.limits.drain_s, changes.drain_s, defaults.drain_s),
    )
    spec.check()
    limits.check()
    return spec, _changed(known.replicas, changes.replicas, 0), limits


def updated(ledger: Ledger, name: str, spec: StartSpec, replicas: int, limits: RollLimits) -> Deployment:
    """The record for this desired state. Only a new release forgets failures and ends a halt."""
    known = ledger.state.deployments.get(name)
    if known is None or known.spec != spec:
        _refuse_if_retired(ledger, spec)
        good = _good_release(ledger, known) if known else None
        return Deployment(name, spec, replicas, limits, ledger.now, good)
    if replicas > known.replicas:
        _refuse_if_retired(ledger, known.target)
    changed = (replicas, limits) != (known.replicas, known.limits)
    updated_at = ledger.now if changed else known.updated_at
    return replace(known, replicas=replicas, limits=limits, updated_at=updated_at, restored=False)


def refuse_if_needed(ledger: Ledger, version: str) -> None:
    """Refuses to retire a version with which some deployment would replace a replica."""
    users = [
        each.name
        for each in ledger.state.deployments.values()
        if each.replicas and version in (*each.target.versions, *(each.last_good or each.target).versions)
    ]
    if users and not ledger.version(version).retired:
        raise WeightlineError(
            Code.CONFLICT,
            f"the deployment {', '.join(users[:10])} needs {version} to replace replicas; "
            "first finish a roll to another version or scale to 0, or retire it with force",
            "version_in_use",
        )


def _good_release(ledger: Ledger, known: Deployment) -> StartSpec | None:
    if known.previous and known.reason and known.reason.cause == CRASH_LOOP:
        return known.previous
    replicas = ledger.state.starts_of_deployment[known.name].values()
    return known.last_good or next((start.spec for start in replicas if start.state is State.RUNNING), None)


def _refuse_if_retired(ledger: Ledger, spec: StartSpec) -> None:
    if reason := ledger.retirement(spec):
        raise WeightlineError.of(reason)


def _changed(present: T, given: T | UnsetType | None, default: T) -> T:
    return present if given is UNSET else default if given is None else given


def _edited(present: dict[str, str], edits: dict[str, str | None] | UnsetType | None) -> dict[str, str]:
    if edits is UNSET:
        return present
    after = {} if edits is None else present | edits
    return {name: value for name, value in sorted(after.items()) if value is not None}
