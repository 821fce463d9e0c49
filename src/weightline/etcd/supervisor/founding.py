"""What a founder does to its one-member cluster before anyone may join it."""

import asyncio
from collections.abc import Iterable
from time import monotonic, time

from aetcd import rpc
from msgspec.structs import replace

from weightline.etcd import codec, staging
from weightline.etcd.backup import read_backup
from weightline.etcd.census import check_keys_and_values
from weightline.etcd.client import SLOW_CALL_S, Etcd, slices
from weightline.etcd.lasting import Lasting, new_cluster_id
from weightline.etcd.reads import read_records
from weightline.etcd.reconciling import Restoration, reconcile
from weightline.etcd.supervisor.rejoin import Bootstrap, Rejoin
from weightline.etcd.supervisor.straying import StrayedError, has_strayed
from weightline.etcd.supervisor.upkeep import make_room
from weightline.policy.state import CatalogState
from weightline.records.catalog import CATALOG_FORMAT
from weightline.records.versions import Version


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
        lasting = lasting.merged(Lasting(header.cluster, predecessors=header.predecessors))
        header = replace(header, predecessors=lasting.predecessors)
        lost_keys = restoration.lost_keys if restoration else None
        holders = sum(
            news.generation >= header.generation > 0 for news in rejoin.recent(monotonic()).values()
        )
        is_behind = (
            2 * holders <= len(header.membership.members) or rejoin.generation_elsewhere > header.generation
        )
        may_lack_facts = restoration.may_lack_facts if restoration else is_behind or not holders
        changes = reconcile(await _read(etcd, lasting), lasting, lost_keys, time(), may_lack_facts)
        # For a large fleet it takes a second, in which the other replicas must go on hearing this one.
        await _write(etcd, await asyncio.to_thread(list, map(codec.write_of, changes)))
        # No scheduler holds this fence, so none goes on from what it remembers.
        if stored := await etcd.get(codec.FENCE_KEY):
            fence = replace(codec.decode_fence(stored), sequence=-1)
            writes.append((codec.FENCE_KEY, codec.seal(codec.FENCE_KEY, fence)))
    if founding.term is not None and has_strayed(header, rejoin.audible(monotonic())):
        raise StrayedError
    header = replace(
        header,
        generation=founding.generation,
        membership=rejoin.own.membership,
        voters_needed=founding.voters_needed,
        era=founding.era,
        recovering=header.recovering or founding.after_loss,
        has_lost_writes=header.has_lost_writes or founding.after_loss,
        serials=header.serials | {name: serial.number for name, serial in lasting.serials.items()},
    )
    await _write(etcd, [*writes, (codec.HEADER_KEY, codec.seal(codec.HEADER_KEY, header))])


async def _write(etcd: Etcd, writes: Iterable[staging.Write]) -> None:
    for part in staging.parts_of(writes):
        request = staging.add_writes(staging.add_deletion_list(rpc.TxnRequest(), part), part)
        await etcd.call(etcd.kv.Txn, request, SLOW_CALL_S)


async def _read(etcd: Etcd, lasting: Lasting) -> CatalogState:
    """The live records. Manifests are large, so it leaves out the versions of which no fact is known."""
    state, named = CatalogState(), {*lasting.retired, *lasting.purged, *lasting.findings}
    for version in (await read_records(etcd, Version, sorted(named), 0, 0)).values():
        state.apply(version)
    for kind in (kind for kind in state.tables if kind is not Version):
        async for page in etcd.pages(codec.prefix_range(codec.PREFIXES[kind]), 0):
            async for part in slices(page):
                for pair in part:
                    state.apply(codec.decode(kind, pair.key, pair.value))
    return state
