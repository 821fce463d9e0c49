"""Keeping etcd's file small, so that its quota never fills, and checking what it holds."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from time import monotonic, time

from aetcd import rpc
from prometheus_client import Gauge

from weightline.etcd.census import check_counts, counted_at, take_census
from weightline.etcd.client import SLOW_CALL_S, Etcd, UnavailableError
from weightline.etcd.codec import DamagedError

FILE_SHARE = Gauge("weightline_catalog_quota_used_ratio", "Bytes that this replica uses, over its quota")
_DEFRAGMENT_TIMEOUT_S = 600.0
log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Limits:
    """The catalog's quota, and how often it is compacted, checked and defragmented."""

    quota_bytes: int = 8 * 1024**3
    history_s: float = 120.0
    """How long a watch may be cut off before its revision is compacted."""
    every_s: float = 10.0
    scrub_s: float = 3600.0
    """Damage is mended from the other replicas, so it must be found before they are damaged too."""
    turn_s: float = 120.0
    """Members take turns to defragment, since one that does so answers nothing."""

    @property
    def etcd_quota_bytes(self) -> int:
        """etcd's own quota, at which it refuses every write.

        It lies above ours, so that stops, clean-up and restarts still work.
        """
        return self.quota_bytes * 3 // 2

    def is_nearly_full(self, used_bytes: int) -> bool:
        return used_bytes > self.quota_bytes * 3 / 4


async def keep_up(
    etcd: Etcd,
    limits: Limits,
    place: Callable[[], tuple[int, int] | None],
    being_read: Callable[[], Iterable[int]],
    is_checked: Callable[[], bool] = lambda: True,
) -> None:
    """`place` gives this member's rank and the number of members, while all of them vote.

    `being_read` gives the revisions that any replica is reading, for a backup or to load its image.
    Until the copy `is_checked`, a census or a compaction would wipe out the signs of its damage.
    """
    revisions: deque[tuple[float, int]] = deque()
    scrubbed_at, uncounted = monotonic(), False
    while True:
        await asyncio.sleep(limits.every_s)
        if monotonic() - scrubbed_at > limits.scrub_s:
            with suppress(UnavailableError, DamagedError):
                async for _ in etcd.checked_pairs(0):
                    pass
                scrubbed_at = monotonic()
        with suppress(UnavailableError):
            status = await etcd.status()
            FILE_SHARE.set(status.dbSizeInUse / limits.quota_bytes)
            own_id, now = status.header.member_id, monotonic()
            full = is_full(status)
            keep_s = limits.every_s if status.dbSizeInUse > limits.quota_bytes / 2 else limits.history_s
            revisions.append((now, status.header.revision))
            oldest = 0
            while revisions and (full or now - revisions[0][0] >= keep_s):
                oldest = revisions.popleft()[1]
            if not full and status.dbSizeInUse < limits.quota_bytes:
                oldest = min([oldest, *being_read()])
            if oldest and status.leader == own_id and is_checked():
                was_uncounted, uncounted = uncounted, not await _try_census(etcd)
                # At its quota etcd takes no census. So the last one is spared, unless that frees too little.
                if uncounted and not (was_uncounted and status.dbSizeInUse > limits.quota_bytes * 5 / 4):
                    with suppress(DamagedError):
                        oldest = min(oldest, await counted_at(etcd) or oldest)
                # Fails harmlessly if nothing was written since the last time.
                with suppress(UnavailableError):
                    await etcd.call(etcd.kv.Compact, rpc.CompactionRequest(revision=oldest), SLOW_CALL_S)

            # Freed pages are reused, so the file needs rewriting only after a surge.
            turn = place()
            its_turn = turn is not None and int(time() / limits.turn_s) % turn[1] == turn[0]
            urgent = status.dbSize > limits.quota_bytes * 5 / 4
            bloated = status.dbSize > max(2 * status.dbSizeInUse, limits.quota_bytes / 8)
            if (bloated and (its_turn or urgent)) or (full and urgent):
                log.info("defragmenting %d bytes into %d", status.dbSize, status.dbSizeInUse)
                await _defragment(etcd)
            elif full:
                await _lift_alarms(etcd)
            if uncounted and is_checked():
                uncounted = not await _try_census(etcd)


async def _try_census(etcd: Etcd) -> bool:
    try:
        await take_census(etcd, (await etcd.status()).header.revision)
    except (UnavailableError, DamagedError):
        return False
    return True


async def drop_history(etcd: Etcd, revision: int) -> None:
    """Returns once this member's file has nothing left of the history before that revision."""
    await take_census(etcd, (await etcd.status()).header.revision)
    try:
        request = rpc.CompactionRequest(revision=revision, physical=True)
        await etcd.call(etcd.kv.Compact, request, _DEFRAGMENT_TIMEOUT_S)
    except UnavailableError as error:
        if not error.is_compacted:
            raise


async def make_room(etcd: Etcd) -> None:
    """Lets a founder write to a copy that had reached etcd's quota. Raises DamagedError."""
    if is_full(status := await etcd.status()):
        await check_counts(etcd)
        with suppress(UnavailableError):
            request = rpc.CompactionRequest(revision=status.header.revision, physical=True)
            await etcd.call(etcd.kv.Compact, request, _DEFRAGMENT_TIMEOUT_S)
        await _defragment(etcd)
        await _lift_alarms(etcd)
        await _try_census(etcd)


def is_full(status: rpc.StatusResponse) -> bool:
    return any("NOSPACE" in error for error in status.errors)


async def _defragment(etcd: Etcd) -> None:
    await etcd.call(etcd.maintenance.Defragment, rpc.DefragmentRequest(), _DEFRAGMENT_TIMEOUT_S)


async def _lift_alarms(etcd: Etcd) -> None:
    """Lifts every member's alarm of no space, since one that has left cannot lift its own.

    One that is still full raises it again.
    """
    raised = await etcd.call(etcd.maintenance.Alarm, rpc.AlarmRequest(action=rpc.AlarmRequest.GET))
    for alarm in raised.alarms:
        if alarm.alarm == rpc.NOSPACE:
            lift = rpc.AlarmRequest(
                action=rpc.AlarmRequest.DEACTIVATE, memberID=alarm.memberID, alarm=alarm.alarm
            )
            await etcd.call(etcd.maintenance.Alarm, lift)
