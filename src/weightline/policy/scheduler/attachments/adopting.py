"""Gives a catalog that has lost writes the attachments that its servers have."""

from collections.abc import Callable

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.policy.scheduler.deletions import was_detached
from weightline.records.attachments import Attachment, Target
from weightline.records.catalog import Deletion
from weightline.records.loads import Load
from weightline.records.names import version_of
from weightline.records.starts import Start


def attachment_on(cache: SchedulerCache, replica: Start, alias: str) -> Attachment | None:
    """Its own, or else its deployment's."""
    own = cache.state.attachment(Target(replica.name, is_start=True).attachment(alias))
    return own or cache.state.attachment(widest_target(replica).attachment(alias))


def widest_target(replica: Start) -> Target:
    is_alone = replica.disowned or not replica.deployment
    return Target(replica.name, is_start=True) if is_alone else Target(replica.deployment or "")


def copy_wish(cache: SchedulerCache, replica: Start, wish: Attachment) -> None:
    """Takes what a machine has kept, unless the catalog knows of anything later."""
    deployment = cache.state.deployment_of(replica)
    target = Target(replica.name, is_start=True) if wish.target.is_start else wish.target
    name, known = target.attachment(wish.alias), attachment_on(cache, replica, wish.alias)
    is_void = not (target.is_start or (deployment and deployment.id <= wish.revision))
    if is_void or wish.revision >= (cache.generation,) or was_detached(cache, name, wish.revision):
        return
    if known and not known.adopted and (known.revision, known.serial) >= (wish.revision, wish.serial):
        return
    if known and known.name != name and (known.target.is_start or not known.adopted):
        # A server knows each name once, so that one had been detached by then.
        cache.write(Deletion(Attachment, known.name))
    cache.write(replace(wish, name=name, target=target))


def account_for(
    cache: SchedulerCache, replica: Start, load: Load, is_from_before: Callable[[int], bool]
) -> None:
    """For a load of which its machine has kept no wish, as an agent of 0.7.0 does not. It stays loaded."""
    state, version, target = cache.state, version_of(load.version), widest_target(replica)
    own, known = Target(replica.name, is_start=True), attachment_on(cache, replica, load.name)
    if any(was_detached(cache, each.attachment(load.name)) for each in (own, target)):
        return
    if known and known.adopted and known.version != version:
        known, target = None, own
    if known is None:
        deployment, name = state.deployment_of(replica), target.attachment(load.name)
        found = Attachment(name, target, load.name, version, load.serial, 1, True, adopted=True)
        cache.write(replace(found, revision=deployment.id if deployment else ()))
    elif known.adopted or known.revision < (cache.generation,):
        if known.serial < load.serial and known.version != version:
            known = replace(known, version=version, serial=load.serial)
        if state.deleted_deployments.awaits_facts and known.revision:
            # It may have been asked for again, so word of the backup's detach must not unload it.
            known = replace(known, revision=(*known.revision[:3], 0))
        # One that has got it since the restore may only be standing in for this one.
        bindings = state.bindings_of.get(known.name, {}).values()
        having = {replica.name, *(each.start for each in bindings if is_from_before(each.serial))}
        count = len(having & state.starts.keys())
        cache.write(replace(known, replicas=known.replicas and max(known.replicas, count)))
