"""Reading records by name, straight from etcd."""

from collections.abc import Iterable
from typing import Any

from aetcd import rpc

from weightline.etcd import codec
from weightline.etcd.client import Etcd, most_keys, slices

_NAMES_A_READ = 1_000


async def read_records(
    etcd: Etcd, kind: Any, names: Iterable[str], revision: int, since: int
) -> dict[str, Any]:
    found = {}
    async for part in slices(list(names), min(most_keys(codec.PREFIXES[kind]), _NAMES_A_READ)):
        request = rpc.TxnRequest()
        for name in part:
            query = request.success.add().request_range
            query.key, query.revision, query.serializable = codec.key_of(kind, name), revision, True
        for name, reply in zip(part, (await etcd.read(etcd.kv.Txn, request, since)).responses, strict=True):
            if pairs := reply.response_range.kvs:
                found[name] = codec.decode(kind, pairs[0].key, pairs[0].value)
    return found
