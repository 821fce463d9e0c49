"""Noticing that commits through a replica are slow, and moving etcd's lead off a slow member.

Each supervisor times empty writes through its own member, which covers its link, its disk and etcd itself.
A slow follower is the only one that lags. A slow Raft leader makes every replica lag. A lossy link stalls
its connections too seldom for those writes to show it, so a replica on one counts as lagging too.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import suppress
from time import monotonic

from aetcd import rpc

from weightline.etcd.client import SLOW_CALL_S, Etcd, UnavailableError
from weightline.etcd.gossip import ReplicaNews, ReplicaPhase
from weightline.etcd.supervisor.process import ELECTION_MS, EtcdProcess
from weightline.etcd.supervisor.rejoin import Rejoin

SLOW_WRITE_S = 0.25
WINDOW_S = 2.0
LAGGING_AFTER_S = 1.25
"""A replica lags if its slow writes that ended within the window took this long together."""
_TURN_S = 0.05
_REST_S = 0.2
_LONE_REST_S = 1.0
"""A sole replica has nobody to hand over to. Its lag only lengthens the time limit of commits."""
_REMEMBER_ELECTIONS_S = 60.0
_PROVEN_QUICK_S = 5.0
_ELECTION_S = ELECTION_MS / 1000
log = logging.getLogger(__name__)


def slow_minority(heard: Mapping[str, ReplicaNews], controllers: int) -> frozenset[str]:
    """The replicas that lag, provided that a majority does not."""
    most_are_quick = _most_are_quick(heard, controllers)
    return frozenset(name for name, news in heard.items() if news.lag_s and most_are_quick)


def _most_are_quick(heard: Mapping[str, ReplicaNews], controllers: int) -> bool:
    quick = sum(news.phase == ReplicaPhase.VOTING and not news.lag_s for news in heard.values())
    return 2 * quick > controllers


def choose_heir(own_name: str, heard: Mapping[str, ReplicaNews], controllers: int) -> ReplicaNews | None:
    """Who should take over from this Raft leader, if a majority lags and the others can do without it."""
    others = [news for name, news in heard.items() if name != own_name and news.phase == ReplicaPhase.VOTING]
    lagging = sum(bool(news.lag_s) for news in heard.values())
    if 2 * len(others) > controllers and (heard[own_name].lag_s or 2 * lagging > controllers):
        return min(others, key=lambda news: (news.lag_s, news.run_id))
    return None


class Backoff:
    """How long a slow leader waits before it hands over.

    If one leader after another is slow, then all are, and each further move would only cost time. A leader
    that proves quick shows that this is not so, and the elections before it no longer count.
    """

    def __init__(self) -> None:
        self._elections: deque[float] = deque(maxlen=7)
        self._quick_since = math.inf

    def note_election(self, now: float) -> None:
        self._elections.append(now)
        self._quick_since = math.inf

    def note_pace(self, now: float, most_are_quick: bool, stretch: float) -> None:
        self._quick_since = min(self._quick_since, now) if most_are_quick else math.inf
        if now - self._quick_since >= _PROVEN_QUICK_S * stretch:
            self._elections.clear()

    def wait_s(self, now: float) -> float:
        elections = sum(now - at < _REMEMBER_ELECTIONS_S for at in self._elections)
        return 0.3 * 4.0 ** max(0, elections - 2)


class LagWatch:
    """Keeps `lag_s` in the replica's news up to date, for one run of etcd."""

    def __init__(self, etcd: Etcd, process: EtcdProcess, rejoin: Rejoin, lossy: Callable[[], bool]) -> None:
        self._lossy = lossy
        self._etcd = etcd
        self._process = process
        self._rejoin = rejoin
        self._slow_writes: deque[tuple[float, float]] = deque(maxlen=16)
        """When each ended, and how long it took."""
        self._leader = etcd.leader
        self._backoff = Backoff()
        self._stepped_down = False

    async def run(self) -> None:
        try:
            await asyncio.gather(self._time_writes(), self._leave_if_slow())
        finally:
            self._rejoin.update(lag_s=0.0)

    def _is_alone(self) -> bool:
        return len(self._rejoin.own.membership.members) == 1

    async def _time_writes(self) -> None:
        while True:
            await asyncio.sleep(_REST_S * self._rejoin.stretch)
            if self._rejoin.own.phase != ReplicaPhase.VOTING:
                continue
            if self._is_alone():
                await asyncio.sleep(_LONE_REST_S)
            write = asyncio.ensure_future(self._write())
            # Counted in turns, so that a busy event loop here is not taken for a slow replica.
            waited_s = 0.0
            try:
                while not (await asyncio.wait([write], timeout=_TURN_S))[0]:
                    waited_s = 0.0 if self._saw_election() else waited_s + _TURN_S
                    self._report(waited_s)
            finally:
                write.cancel()
            if not self._saw_election() and waited_s >= SLOW_WRITE_S:
                self._slow_writes.append((monotonic(), waited_s))
            self._report(0.0)

    async def _write(self) -> None:
        with suppress(UnavailableError):
            await self._etcd.flush(SLOW_CALL_S)

    def _saw_election(self) -> bool:
        """Whether etcd has a new leader, in which case the slow writes so far are forgotten.

        They say nothing about this replica, unless it was the slow leader itself. Then they are kept, and
        this returns False.
        """
        if self._leader == self._etcd.leader:
            return False
        if self._leader[0]:
            self._backoff.note_election(monotonic())
        self._leader = self._etcd.leader
        was_slow, self._stepped_down = self._stepped_down, False
        if not was_slow:
            self._slow_writes.clear()
        return not was_slow

    def _report(self, waiting_s: float) -> None:
        waits = [took_s for ended, took_s in self._slow_writes if monotonic() - ended < WINDOW_S]
        waits += [waiting_s] * (waiting_s >= SLOW_WRITE_S)
        lag_s = round(max(waits), 1) if sum(waits) >= LAGGING_AFTER_S else 0.0
        self._rejoin.update(lag_s=lag_s or SLOW_WRITE_S * self._lossy())

    async def _leave_if_slow(self) -> None:
        rejoin, content_at, followed_at = self._rejoin, monotonic(), monotonic()
        while True:
            await asyncio.sleep(_LONE_REST_S if self._is_alone() else _TURN_S * rejoin.stretch)
            now, controllers = monotonic(), len(rejoin.own.membership.members)
            heard = rejoin.recent(now)
            heir = rejoin.own.lead and choose_heir(rejoin.name, heard, controllers)
            self._backoff.note_pace(now, _most_are_quick(heard, controllers), rejoin.stretch)
            if not rejoin.own.lead:
                followed_at = now
            # For one window, the replicas' lag may still be the last leader's doing.
            if not heir or now - followed_at < WINDOW_S:
                content_at = now
            elif now - content_at >= self._backoff.wait_s(now):
                await self._step_down(heir.member_id)
                content_at = monotonic()

    async def _step_down(self, heir: int) -> None:
        log.warning("commits are slow while this replica leads etcd, so it hands over to %x", heir)
        self._stepped_down = True
        with suppress(UnavailableError):
            request = rpc.MoveLeaderRequest(targetID=heir)
            await self._etcd.call(self._etcd.maintenance.MoveLeader, request, _ELECTION_S)
            return
        # etcd gives up a handover after one election timeout, which a slow link cannot meet. Without
        # heartbeats the others elect a leader by themselves.
        await self._process.pause(2 * _ELECTION_S + 0.1)
