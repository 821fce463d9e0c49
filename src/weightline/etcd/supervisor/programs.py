"""Which etcd program a replica runs, when the operator has named none and there may be two."""

import asyncio
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from weightline.etcd.gossip import ReplicaNews
from weightline.etcd.supervisor.binary import (
    OLD_SERIES,
    age_notice,
    etcd_version,
    find_etcd,
    install_old_etcd,
    named_etcd,
)
from weightline.records.reasons import WeightlineError

_UPGRADE_WAIT_S = 1.0


def may_use_new_series(
    newest: tuple[int, ...], written_by: tuple[int, ...], heard: Sequence[ReplicaNews], controllers: int
) -> bool:
    """An absent controller may lack it. So the first to leave the old series must hear every one."""
    if written_by > OLD_SERIES:
        return True
    if any(news.etcd_series < newest for news in heard):
        return False
    used = {written_by, *(news.etcd_used for news in heard)}
    has_moved = max(used) > OLD_SERIES or OLD_SERIES not in used
    return len(heard) >= controllers or (has_moved and 2 * len(heard) > controllers)


class Programs:
    """Stays with the old series of etcd until every controller has the new one.

    A member of the old series cannot join a cluster that the new one has founded. So a restart of all
    controllers in the middle of an upgrade would otherwise keep the catalog closed.
    """

    def __init__(self, configured: str | None) -> None:
        self.newest: Path | None = None
        self.running: Path | None = None
        self.used_series: tuple[int, ...] = ()
        self._configured = configured
        self._upgrade: asyncio.Task[None] | None = None

    @property
    def newest_series(self) -> tuple[int, ...]:
        return etcd_version(self.newest)[:2] if self.newest else ()

    async def find(self, written_by: tuple[int, ...]) -> None:
        """`written_by` is the series that wrote this replica's disk."""
        self.used_series = written_by
        if written_by == OLD_SERIES and not named_etcd(self._configured):
            with suppress(WeightlineError):
                self.newest = await asyncio.to_thread(install_old_etcd)
                # A host that cannot reach the packages must not wait for them at every start.
                self._upgrade = asyncio.create_task(self._find_newest(written_by))
                await asyncio.wait([self._upgrade], timeout=_UPGRADE_WAIT_S)
                return
        await self._find_newest(written_by)

    async def choose(
        self, written_by: tuple[int, ...], heard: Mapping[str, ReplicaNews], controllers: int
    ) -> Path:
        assert self.newest
        self.running = self.newest
        may_move = may_use_new_series(self.newest_series, written_by, list(heard.values()), controllers)
        if not (may_move or named_etcd(self._configured)):
            with suppress(WeightlineError):
                self.running = await asyncio.to_thread(install_old_etcd)
        self.used_series = etcd_version(self.running)[:2]
        return self.running

    def notice(self) -> str | None:
        if self.running and self.newest and self.running != self.newest:
            return (
                "this controller still runs etcd 3.4, which is past its end of life; "
                "once every controller has etcd 3.5, restart them one at a time"
            )
        return age_notice(self.running) if self.running else None

    async def _find_newest(self, written_by: tuple[int, ...]) -> None:
        self.newest = await asyncio.to_thread(find_etcd, self._configured, written_by)
