"""Repairing a copy whose log holds a record that etcd cannot read, as release 0.3.0 could write.

A new copy is made with that record emptied. etcd's database usually holds its effect already. In case it does
not, that commit and all later ones are taken out of the log and made again in order, each only if the fence
is the one that it expected. The old copy counts until the new one is finished.
"""

import asyncio
import shutil
from pathlib import Path
from typing import Any

from aetcd import rpc

from weightline.common.files import sync
from weightline.etcd import codec, staging
from weightline.etcd.client import SLOW_CALL_S, Etcd
from weightline.etcd.supervisor import wal
from weightline.etcd.supervisor.upkeep import make_room


def copy_readably(old: Path, tail: wal.Tail, new: Path) -> list[Any]:
    """Makes the readable copy, and returns the transactions that it took out of the log. Blocks."""
    taken: list[tuple[int, Any]] = []
    begun = False

    def keep(index: int, data: memoryview) -> bool:
        nonlocal begun
        # A later leader's entry replaces those from its index on.
        while taken and taken[-1][0] >= index:
            taken.pop()
        unreadable = len(data) >= wal.UNREADABLE_BYTES - 64
        begun |= unreadable
        if begun and (body := wal.decode(data)[1].get(wal.TRANSACTION_FIELD)):
            transaction = rpc.TxnRequest.FromString(bytes(body))
            if transaction.compare and transaction.compare[0].key == codec.FENCE_KEY:
                taken.append((index, transaction))
                return False
        return not unreadable

    shutil.copytree(old, new, ignore=shutil.ignore_patterns("*.wal", "*.tmp"))
    wal.copy_log(tail, new / "member" / "wal", keep)
    for path in (*new.rglob("*"), new, new.parent):
        sync(path)
    return [transaction for _, transaction in taken]


async def redo(etcd: Etcd, copy: Path, transactions: list[Any]) -> None:
    """Commits those transactions again, and is safe to repeat.

    The member must take a snapshot after every entry.
    """
    await make_room(etcd)
    await etcd.flush(SLOW_CALL_S)
    fence = await etcd.get(codec.FENCE_KEY, await staging.finish(etcd))
    for transaction in transactions:
        if (transaction.compare[0].value or None) != fence:
            continue
        if staging.is_too_large(writes := list(map(_write_of, transaction.success))):
            await staging.commit(etcd, fence, writes)
        else:
            await etcd.propose(etcd.kv.Txn, transaction, SLOW_CALL_S)
        fence = await etcd.get(codec.FENCE_KEY)
    # Replicas that join must be sent a snapshot, since replaying the emptied entries would lose their writes.
    redone = (await etcd.status()).raftIndex
    while await asyncio.to_thread(_snapshot_index, copy) <= redone:
        await etcd.flush(SLOW_CALL_S)
        await asyncio.sleep(0.05)


def _write_of(operation: Any) -> staging.Write:
    if operation.HasField("request_put"):
        return operation.request_put.key, operation.request_put.value
    return operation.request_delete_range.key, None


def _snapshot_index(copy: Path) -> int:
    """The index of the snapshot before the newest, since the newest may not be noted in the log yet."""
    indexes = sorted(int(path.stem.partition("-")[2], 16) for path in copy.glob("member/snap/*.snap"))
    return indexes[-2] if len(indexes) > 1 else 0
