"""Which calls are taken up while there are too many, and at what pace the others are refused."""

import asyncio
from collections import Counter, OrderedDict, deque
from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

REFUSALS_A_TURN = 256
REMEMBERED_PROGRAMS = 32_768


class Caller(NamedTuple):
    source: Hashable
    """Its team, or its address and token. Unlike its program's name, it cannot vary these at will."""
    program: Hashable

    @classmethod
    def of(cls, team: str, source: Hashable, program: Hashable) -> "Caller":
        """A team is one source, however many addresses and tokens it has."""
        return cls(team, (source, program)) if team else cls(source, program)


class Programs:
    """Counts a program's name only from its second call, so that a new name for each call gains nothing."""

    def __init__(self) -> None:
        self._seen_once: OrderedDict[int, None] = OrderedDict()
        self._seen_again: OrderedDict[int, None] = OrderedDict()

    def identify(self, claimed: Caller) -> Caller:
        key = hash(claimed)
        is_known = key in self._seen_again or key in self._seen_once
        seen = self._seen_again if is_known else self._seen_once
        seen[key] = None
        seen.move_to_end(key)
        if len(seen) > REMEMBERED_PROGRAMS:
            seen.popitem(last=False)
        return claimed if is_known else Caller(claimed.source, ())


class ConcurrencyLimiter:
    """A limit on calls in progress, of which each source may hold only as many as are still free.

    So one flooding source gets half of the places, two get a third each, and a modest one always finds room.
    Posing as many programs gains nothing, but a modest one passes a flood from its own source.
    """

    def __init__(self, count: int) -> None:
        self.taken = 0
        self._count = count
        self._held: dict[Hashable, Counter[Hashable]] = {}
        self._held_at: Counter[Hashable] = Counter()

    def has_room_for(self, caller: Caller) -> bool:
        return self._backlog(caller) < self._count - self.taken

    @contextmanager
    def held_by(self, caller: Caller) -> Iterator[int]:
        """Gives the caller's backlog, which is its other calls if it is alone at its source."""
        backlog = self._backlog(caller)
        programs = self._held.setdefault(caller.source, Counter())
        self.taken += 1
        self._held_at[caller.source] += 1
        programs[caller.program] += 1
        try:
            yield backlog
        finally:
            self.taken -= 1
            self._held_at[caller.source] -= 1
            programs[caller.program] -= 1
            if not programs[caller.program]:
                del programs[caller.program]
            if not programs:
                del self._held[caller.source], self._held_at[caller.source]

    def _backlog(self, caller: Caller) -> int:
        """How many calls count against this caller.

        They are the other calls from its address and token. The count is capped by its own calls times the
        programs there, so that a modest program does not pay for a neighbour's flood.
        """
        if programs := self._held.get(caller.source):
            held = programs[caller.program]
            return min(self._held_at[caller.source], (held + 1) * (len(programs) + (not held)) - 1)
        return 0


class RejectionPacer:
    """Lets a few refusals through in each turn of the event loop.

    A connection sends its next call only after its last answer. So however many of them ignore Retry-After,
    a turn stays short, and only they wait here.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[asyncio.Future[None]] = deque()
        self._passed = 0

    async def pass_through(self) -> None:
        if not self._passed:
            self._loop.call_soon(self._next_turn)
        if self._passed < REFUSALS_A_TURN:
            self._passed += 1
        else:
            self._waiting.append(self._loop.create_future())
            await self._waiting[-1]

    def _next_turn(self) -> None:
        self._passed = min(len(self._waiting), REFUSALS_A_TURN)
        for _ in range(self._passed):
            if not (waiter := self._waiting.popleft()).done():
                waiter.set_result(None)
        if self._passed:
            self._loop.call_soon(self._next_turn)
