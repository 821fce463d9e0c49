"""What is remembered of a deletion, a detach or a stop by version, so that no adoption undoes it."""

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.base import Stamp
from weightline.records.deployments import DeletedDeployments, Deployment, Tombstone
from weightline.records.starts import Start
from weightline.records.teams import team_of

DELETIONS_KEPT = 1_000


def note_deletion(cache: SchedulerCache, deployment: Deployment, at: Stamp) -> None:
    known, name = _known(cache), deployment.name
    stones = [each for each in known.tombstones.items() if each[0] != name]
    stones.append((name, Tombstone(at, deployment.limits.drain_s)))
    names = _with_last(known.names, name) if at[0] == cache.generation else known.names
    cache.write(replace(known, names=names, tombstones=dict(stones[-DELETIONS_KEPT:])))


def tombstone_of(cache: SchedulerCache, name: str, id: Stamp) -> Tombstone | None:
    """For a server that was found with no record, and so began before any deletion in this generation."""
    known = _known(cache)
    if name in known.names or (id and was_deleted(cache, name, id)):
        return known.tombstones.get(name, Tombstone(()))
    return None


def was_deleted(cache: SchedulerCache, name: str, existed_at: Stamp) -> bool:
    stone = cache.state.deleted_deployments.tombstones.get(name)
    known = cache.state.deployments.get(name)
    # One that was made since the restore may have been meant as the lost one.
    has_successor = known is not None and existed_at < known.id < (cache.generation,)
    return has_successor or (stone is not None and existed_at < stone.at)


def note_detach(cache: SchedulerCache, attachment: str) -> None:
    known = _known(cache)
    cache.write(replace(known, detached=_with_last(known.detached, attachment)))


def was_detached(cache: SchedulerCache, attachment: str, asked_at: Stamp | None = None) -> bool:
    """For one that a server was found with. `asked_at` is its revision, if the machine has kept that."""
    known = _known(cache)
    is_void = asked_at is not None and attachment in known.voided and asked_at <= known.voided[attachment]
    return is_void or attachment in known.detached


def note_stop(cache: SchedulerCache, version: str, team: str) -> None:
    """Only a catalog that has lost writes can lack the record of a server."""
    if (known := _known(cache)).restored and (version, team) not in known.stopped:
        cache.write(replace(known, stopped=(*known.stopped, (version, team))[-DELETIONS_KEPT:]))


def was_stopped(cache: SchedulerCache, found: Start) -> bool:
    """For a server that was found with no record, and so began before any stop in this generation."""
    teams = "", team_of(found, cache.state.teams)
    return any((found.spec.version, team) in _known(cache).stopped for team in teams)


def _known(cache: SchedulerCache) -> DeletedDeployments:
    return cache.state.deleted_deployments.in_generation(cache.generation)


def _with_last(names: tuple[str, ...], name: str) -> tuple[str, ...]:
    return (*(each for each in names if each != name), name)[-DELETIONS_KEPT:]
