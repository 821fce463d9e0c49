"""What a founder does to its one-member cluster before anyone may join it."""

from pathlib import Path

from aetcd import rpc
from msgspec.structs import replace

from weightline.catalog import codec
from weightline.catalog.backup import read_backup
from weightline.catalog.etcd import SLOW_CALL_S, Etcd, add_put
from weightline.catalog.rejoin import Found, Rejoin
from weightline.records.catalog import CATALOG_FORMAT
from weightline.records.deployments import Deployment
from weightline.records.starts import Start, State


async def found(etcd: Etcd, rejoin: Rejoin, founding: Found, backup: Path | None) -> None:
    """Safe to repeat. Raises DamagedError rather than spread a damaged copy to every replica."""
    await etcd.status()
    serials: dict[str, str] = {}
    catalog_format = CATALOG_FORMAT
    if stored := await etcd.get(codec.HEADER_KEY):
        earlier = codec.decode_header(stored)
        rejoin.learn(earlier.membership)
        serials, catalog_format = earlier.serials, earlier.format
    elif founding.term is not None:
        raise codec.DamagedError(codec.HEADER_KEY)
    for pairs in read_backup(backup) if backup else ():
        request = rpc.TxnRequest()
        for key, value in pairs:
            add_put(request, key, value)
        await etcd.call(etcd.kv.Txn, request, SLOW_CALL_S)
    async for _ in etcd.checked_pairs(0):
        pass

    request = rpc.TxnRequest()
    if founding.after_loss:
        await _forget_what_may_have_moved_on(etcd, request)
    header = codec.Header(
        catalog_format,
        founding.generation,
        rejoin.own.membership,
        founding.voters_needed,
        founding.era,
        serials,
    )
    add_put(request, codec.HEADER_KEY, codec.seal(codec.HEADER_KEY, header))
    await etcd.call(etcd.kv.Txn, request, SLOW_CALL_S)


async def _forget_what_may_have_moved_on(etcd: Etcd, request: rpc.TxnRequest) -> None:
    # A queued start may have been placed by a lost write. If its server runs, the scheduler adopts it.
    async for page in etcd.pages(codec.prefix_range(codec.PREFIXES[Start]), 0):
        for pair in page:
            if codec.decode(Start, pair.key, pair.value).state == State.QUEUED:
                request.success.add().request_delete_range.key = pair.key
    async for page in etcd.pages(codec.prefix_range(codec.PREFIXES[Deployment]), 0):
        for pair in page:
            deployment = replace(codec.decode(Deployment, pair.key, pair.value), restored=True)
            add_put(request, pair.key, codec.seal(pair.key, deployment))
    # No scheduler holds this fence, so none goes on from what it remembers.
    if stored := await etcd.get(codec.FENCE_KEY):
        fence = replace(codec.decode_fence(stored), sequence=-1)
        add_put(request, codec.FENCE_KEY, codec.seal(codec.FENCE_KEY, fence))
