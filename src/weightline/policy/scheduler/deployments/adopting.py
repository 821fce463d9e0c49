"""Brings a catalog that has lost writes up to the newest wish that a machine gives back."""

from contextlib import suppress

from msgspec.structs import asdict, replace

from weightline.policy.scheduler import deletions
from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deployments import desired, editions, naming, ranking
from weightline.policy.scheduler.starts import Starts
from weightline.records.base import Stamp
from weightline.records.deployments import Deployment, Desired, RollLimits, Wish
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Holding


def copy_wish(cache: SchedulerCache, starts: Starts, wish: Wish) -> None:
    """The fields that have been named since the restore stay as they are."""
    known = cache.state.deployments.get(wish.name) or _found(cache, Deployment(**asdict(wish)))
    if wish.revision <= known.copied or wish.revision[0] >= cache.generation:
        return
    if wish.id == known.id and wish.revision == known.revision:
        # What an agent of 0.8.0 has left for its successor lacks the field.
        wish = replace(wish, standby=known.standby)
    if deletions.tombstone_of(cache, wish.name, wish.revision):
        if (
            known.restored
            and not known.adopted
            and known.id == wish.id
            and known.limits.drain_s < wish.limits.drain_s
        ):
            # Its replicas are still to drain for as long as they were promised.
            cache.write(replace(known, limits=replace(known.limits, drain_s=wish.limits.drain_s)))
        return
    known = replace(known, copied=wish.revision)
    if wish.revision >= known.basis:
        # A version that was named since may have been retired by force.
        with suppress(WeightlineError):
            before, known = known, _merged(cache, starts, known, wish)
            if before.id < wish.id or (before.restored and _succeeds_another(cache, wish)):
                _give_up_namesake(cache, starts, before, wish.id)
    cache.write(known)


def count_replica(cache: SchedulerCache, name: str, held: Holding) -> None:
    """Counts a replica that was just adopted towards a deployment of which no machine has kept the wish."""
    known = cache.state.deployments.get(name) or _found(
        cache, Deployment(name, held.spec.whole, 0, RollLimits(), cache.now, id=held.deployment_id)
    )
    is_made_anew = known.named and known.id >= (cache.generation,) and not known.copied
    if (known.adopted or is_made_anew) and "replicas" not in known.named:
        cache.write(replace(known, replicas=known.replicas + 1, updated_at=cache.now))


def _succeeds_another(cache: SchedulerCache, wish: Wish) -> bool:
    stone = cache.state.deleted_deployments.tombstones.get(wish.name)
    return bool(wish.id and stone and stone.at == wish.id)


def _give_up_namesake(cache: SchedulerCache, starts: Starts, earlier: Deployment, by: Stamp) -> None:
    """A later deployment has its name, so a lost write had deleted it."""
    deletions.note_deletion(cache, earlier, by)
    for start in cache.state.with_standbys(earlier.name):
        # A replica that was adopted with no id may be either's.
        is_its = (start.deployment_id or start.incarnation) and start.deployment_id < by
        # A write has confirmed this release since, and meant whichever deployment has the name.
        if is_its and (earlier.restored or start.spec != earlier.spec):
            starts.disown(start, earlier.limits.drain_s)


def _found(cache: SchedulerCache, deployment: Deployment) -> Deployment:
    """The record of one that the backup lacks."""
    changed_at = cache.state.deleted_deployments.changed_at.get(deployment.name, ())
    return replace(
        deployment,
        replicas=0,
        copied=(),
        restored=True,
        basis=changed_at,
        unknown_since=cache.now,
        adopted=True,
        stale=() < deployment.revision < changed_at,
    )


def _merged(cache: SchedulerCache, starts: Starts, known: Deployment, wish: Wish) -> Deployment:
    base = replace(
        Deployment(**asdict(wish)),
        copied=wish.revision,
        standing=wish.replicas if wish.last_good else 0,
        stuck=known.stuck,
        restored=True,
        basis=known.basis,
        named=known.named,
        count_is_floor=known.count_is_floor,
        unknown_since=known.unknown_since,
        guessed=known.guessed,
        superseded=known.superseded or not (known.adopted or known.etag == wish.etag),
    )
    if wish.id == known.id:
        base = replace(
            base, shared_cache=known.shared_cache, activations=known.activations, saved_s=known.saved_s
        )
    if wish.id == known.id or not known.restored:
        # A restart may have been asked for since, and an agent of 0.9.0 drops the edition.
        base = editions.at_least(base, known.spec.edition)
    if not known.named:
        return base
    asked = desired.changed(cache, base, naming.repeated(known, wish.spec))
    if known.count_is_floor:
        asked = replace(asked, replicas=max(asked.replicas, wish.replicas))
    same = (each for each in (wish.spec, known.spec) if asked.spec.as_of(each) == each)
    spec = next(same, None) or starts.resolve(asked.spec)
    if _has_gone_on(known, wish, replace(asked, spec=spec)):
        base = editions.at_least(replace(known, id=wish.id), wish.spec.edition)
    meant = replace(asked, spec=spec.as_of(base.spec))
    merged = ranking.ranked_as(desired.updated(cache, base, meant), asked.spec, cache.now)
    if not merged.restored:
        ranking.rank_replicas(cache, merged)
    return replace(merged, revision=cache.stamp())


def _has_gone_on(known: Deployment, wish: Wish, asked: Desired) -> bool:
    """Whether the roll since the restore says more than the wish of which release is good."""
    if known.restored or known.unknown_since or not {"version", naming.RELEASE} & {*known.named}:
        return False
    if asked.spec.as_of(wish.spec) == wish.spec and (wish.halted or asked.canary):
        return False
    return asked.spec.as_of(known.spec) == known.spec or not (asked.canary or known.halted)
