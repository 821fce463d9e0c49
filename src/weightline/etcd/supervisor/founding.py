"""What a founder does to its one-member cluster before anyone may join it."""

import secrets
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass
from pathlib import Path
from time import monotonic, time
from typing import Any

from aetcd import rpc
from msgspec.structs import replace

from weightline.etcd import codec, staging
from weightline.etcd.backup import read_backup
from weightline.etcd.census import check_keys_and_values
from weightline.etcd.client import SLOW_CALL_S, Etcd
from weightline.etcd.lasting import Lasting
from weightline.etcd.reads import read_records
from weightline.etcd.supervisor.rejoin import Bootstrap, Rejoin
from weightline.etcd.supervisor.upkeep import make_room
from weightline.policy.scheduler.machines import without_lost_key
from weightline.records.catalog import CATALOG_FORMAT, Change, Deletion
from weightline.records.deployments import Deployment
from weightline.records.machines import Duty, Enrolment, Inventory, Machine
from weightline.records.reasons import Code, Reason
from weightline.records.starts import EndedStart, Start, State
from weightline.records.versions import Version


@dataclass(frozen=True)
class Restoration:
    backup: Path
    lasting: Lasting
    serials: dict[str, str]
    of_lost_cluster: bool = False
    """The backup's machines were enrolled under other authorities."""


async def found(
    etcd: Etcd, rejoin: Rejoin, founding: Bootstrap, restoration: Restoration | None, lasting: Lasting
) -> None:
    """Prepares the catalog for others to join, and is safe to repeat.

    Raises DamagedError rather than spread a damaged copy to every replica.
    """
    await make_room(etcd)
    if stored := await etcd.get(codec.HEADER_KEY):
        header = codec.decode_header(stored)
        rejoin.learn(header.membership)
    elif founding.term is not None:
        raise codec.DamagedError(codec.HEADER_KEY)
    else:
        heard = rejoin.recent(monotonic()).values()
        # A founder that has replaced another controller may never have seen the cluster's id.
        known = lasting.cluster or ("" if restoration else max(news.cluster for news in heard))
        cluster = (founding.after_loss and known) or new_cluster_id()
        # In the middle of an upgrade, the older controllers must be able to open it too.
        level = min(news.level for news in heard)
        header = codec.Header(min(CATALOG_FORMAT, level), 0, rejoin.own.membership, 0, cluster=cluster)
    if restoration:
        header = replace(header, serials=restoration.serials)
        await _write(etcd, (pair for pairs in read_backup(restoration.backup) for pair in pairs))
    await check_keys_and_values(etcd)
    await staging.finish(etcd)

    writes: list[staging.Write] = []
    if founding.after_loss:
        changes = await _reconcile(etcd, lasting.merged(Lasting(header.cluster)))
        await _write(etcd, map(codec.write_of, changes))
        if restoration and restoration.of_lost_cluster:
            await _write(etcd, map(codec.write_of, await _release_names(etcd, lasting)))
        await _write(etcd, map(codec.write_of, await _later_names(etcd, lasting, header.cluster)))
        await _write(etcd, map(codec.write_of, await _mark_unheard(etcd, lasting, header.cluster)))
        await _write(etcd, map(codec.write_of, await _later_keys(etcd, lasting, header.cluster)))
        writes += map(codec.write_of, await _call_off_drains(etcd))
        # No scheduler holds this fence, so none goes on from what it remembers.
        if stored := await etcd.get(codec.FENCE_KEY):
            fence = replace(codec.decode_fence(stored), sequence=-1)
            writes.append((codec.FENCE_KEY, codec.seal(codec.FENCE_KEY, fence)))
    header = replace(
        header,
        generation=founding.generation,
        membership=rejoin.own.membership,
        voters_needed=founding.voters_needed,
        era=founding.era,
        recovering=header.recovering or founding.after_loss,
        serials=header.serials | {name: serial.number for name, serial in lasting.serials.items()},
    )
    await _write(etcd, [*writes, (codec.HEADER_KEY, codec.seal(codec.HEADER_KEY, header))])


def new_cluster_id() -> str:
    return secrets.token_hex(8)


async def _write(etcd: Etcd, writes: Iterable[staging.Write]) -> None:
    for part in staging.parts_of(writes):
        request = staging.add_writes(staging.add_deletion_list(rpc.TxnRequest(), part), part)
        await etcd.call(etcd.kv.Txn, request, SLOW_CALL_S)


async def _reconcile(etcd: Etcd, lasting: Lasting) -> list[Change]:
    """Drops what a lost write may have changed, and repeats retirements, purges and revocations."""
    revoked: defaultdict[str, list[str]] = defaultdict(list)
    for name, credential in sorted(lasting.revoked):
        revoked[name].append(credential)
    stored = await read_records(etcd, Enrolment, revoked, 0, 0)
    enrolments = [stored.get(name) or Enrolment(name, None) for name in revoked]
    forgotten = {
        each.name for each in enrolments if (each.credential or each.released_key) in revoked[each.name]
    }

    changes: list[Change] = []
    async for start in _records(etcd, Start):
        if start.state == State.QUEUED:
            # It may have been placed by a lost write. If its server runs, the scheduler adopts it.
            changes.append(Deletion(Start, start.name))
        elif start.machine in forgotten:
            reason = Reason(Code.MACHINE_DEAD, f"the catalog was restored, and {start.machine} is forgotten")
            lost = replace(start, state=State.LOST, reason=reason, endpoint=None, ended_at=time())
            changes += [EndedStart(start.name, lost), Deletion(Start, start.name)]
    async for inventory in _records(etcd, Inventory):
        if inventory.name not in forgotten:
            # Its machine may have got copies since, and any list that it sends is newer.
            changes.append(replace(inventory, sequence=0, partial=True))
    changes += [Deletion(kind, name) for name in forgotten for kind in (Inventory, Machine)]
    for each in enrolments:
        credentials = tuple(dict.fromkeys((*each.revoked, *revoked[each.name])))
        kept = replace(each, credential=None, released_key="") if each.name in forgotten else each
        changes.append(replace(kept, revoked=credentials))
    async for deployment in _records(etcd, Deployment):
        changes.append(deployment.as_restored(time()))
    async for version in _records(etcd, Version):
        if version.name in lasting.purged and not version.purged:
            changes.append(
                replace(version, retired=True, warm=0, keep=0, purged=True, origin_broken=False, damage=())
            )
        elif version.name in lasting.retired and not version.retired:
            changes.append(replace(version, retired=True, warm=0, keep=0))
    return changes


async def _later_names(etcd: Etcd, lasting: Lasting, cluster: str) -> list[Change]:
    """Names the machines whose enrolments were lost, so that deployments wait for them."""
    names = sorted({each.name for each in lasting.merged(Lasting(cluster)).enrolled.values()})
    stored = await read_records(etcd, Enrolment, names, 0, 0)
    return [Enrolment(name, None) for name in names if not stored.get(name)]


async def _mark_unheard(etcd: Etcd, lasting: Lasting, cluster: str) -> list[Change]:
    """Marks the machines that may have been at work since, but of which there is no live record."""
    alive = {each.name async for each in _records(etcd, Machine) if not each.dead}
    enrolments = {each.name: each async for each in _records(etcd, Enrolment)}
    enrolled_again = {
        each.name
        for key, each in lasting.merged(Lasting(cluster)).enrolled.items()
        if key not in enrolments[each.name].revoked
    }
    changes: list[Change] = []
    for name, each in enrolments.items():
        is_in_use = name in enrolled_again or not replace(each, unheard=False).is_forgotten
        if (unheard := is_in_use and name not in alive) != each.unheard:
            changes.append(replace(each, unheard=unheard))
    return changes


async def _later_keys(etcd: Etcd, lasting: Lasting, cluster: str) -> list[Change]:
    """Repeats the lost enrolments before the catalog opens, so that `forget` finds a key to revoke."""
    enrolments = {each.name: each async for each in _records(etcd, Enrolment)}
    repeated: dict[str, Change] = {}
    for key, each in lasting.merged(Lasting(cluster)).enrolled.items():
        known = enrolments[each.name]
        if known.credential is None and key not in known.revoked and each.name not in repeated:
            known = without_lost_key(known)
            repeated[each.name] = replace(known, credential=key, for_pods=each.for_pods, unheard=True)
    return list(repeated.values())


async def _call_off_drains(etcd: Etcd) -> list[Change]:
    """Makes each drain a cordon. It may have been ended since, and would stop the newer servers."""
    return [
        replace(record, duty=Duty.CORDONED)
        for kind in (Machine, Enrolment)
        async for record in _records(etcd, kind)
        if record.duty is Duty.DRAINING
    ]


async def _release_names(etcd: Etcd, lasting: Lasting) -> list[Change]:
    """Frees the machines' names for new keys, and notes those that enrolled since the backup.

    A machine that has no key is never declared dead.
    """
    enrolments = {each.name: each async for each in _records(etcd, Enrolment)}
    for key, name in lasting.lost_keys.items():
        known = enrolments.get(name)
        if known is None or (known.revoked and not known.credential):
            enrolments[name] = replace(known or Enrolment(name, None), lost_key=key)
    # The lost cluster's generations say nothing of which of this cluster's agents is the later.
    machines = [replace(each, generation=0) async for each in _records(etcd, Machine) if each.generation]
    keys: defaultdict[str, set[str]] = defaultdict(set)
    for key, name in (lasting.lost_keys | lasting.replaced_keys).items():
        keys[name].add(key)
        enrolments.setdefault(name, Enrolment(name, None))
    return [*machines, *(_released(each, keys[name]) for name, each in enrolments.items())]


def _released(enrolment: Enrolment, other_keys: set[str]) -> Enrolment:
    """Any list or backup that has one of its keys would bring the machine back, unless that is revoked."""
    latest = enrolment.credential or enrolment.released_key
    older = {*other_keys, *enrolment.older_keys, enrolment.released_key} - {*enrolment.revoked, latest, ""}
    return replace(enrolment, credential=None, released_key=latest, older_keys=tuple(sorted(older)))


async def _records(etcd: Etcd, kind: Any) -> AsyncIterator[Any]:
    async for page in etcd.pages(codec.prefix_range(codec.PREFIXES[kind]), 0):
        for pair in page:
            yield codec.decode(kind, pair.key, pair.value)
