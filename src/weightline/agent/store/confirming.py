"""Finding out whether a copy's bytes are elsewhere: with a holder that vouches for them, or at the origin."""

import asyncio
import itertools
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from weightline.policy.agent.actions import ConfirmElsewhere
from weightline.policy.agent.events import Confirming, Event, LookedElsewhere
from weightline.protocol.messages import GivingUp, HoldersReading, Needed, Vouched
from weightline.records.manifests import FileEntry
from weightline.transfer.origin_reader import OriginReader

CONTROLLER_S = 2.0
HEAD_START_S = 0.5
"""The origin is asked nothing if a holder answers this soon."""
HOLDER_S = 2.0
HOLDER_BYTES_PER_S = 1e9
"""The origin is read once a holder has had `HOLDER_S`, and the time to read its copy at this rate.

Several holders get much longer, since in a burst hundreds of machines may be waiting for them.
"""
HOLDERS_IDLE_S = 60.0
"""Or once none of them has been seen to read for this long."""
REPORT_EVERY_S = 1.0
READING_S = 3.0
"""A holder that got further this lately counts as reading."""
PAUSE_S = 3.0
"""A question that was out while this process stood still for so long is put again. Its answer may be old."""
_PURGED = "it was purged, and only an upgraded controller can tell whether another version needs its files"


@dataclass
class _Asked:
    """The two answers that a controller gives, and its news in between."""

    needed: asyncio.Future[Needed] = field(default_factory=asyncio.Future)
    holder: asyncio.Future[str | None] = field(default_factory=asyncio.Future)
    read_bytes: int = 0
    read_at: float = -math.inf
    proof_before: int = 0
    """What had been read at the origin when the present try began."""
    files: Sequence[FileEntry] = ()

    def settle(self, holder: str | None) -> None:
        if not self.holder.done():
            self.holder.set_result(holder)


class Confirmations:
    """Answers each ConfirmElsewhere. Without a controller that helps, only the origin can confirm."""

    def __init__(
        self, origin: OriginReader, send: Callable[[GivingUp], None], emit: Callable[[Event], None]
    ) -> None:
        self._origin = origin
        self._send = send
        self._emit = emit
        self._helped = False
        self._ids = itertools.count()
        self._asked: dict[int, _Asked] = {}
        self._looking: dict[str, asyncio.Task[LookedElsewhere]] = {}

    def welcomed(self, helped: bool) -> None:
        """What an earlier controller was asked will not be answered."""
        self._helped = helped
        for asked in self._asked.values():
            asked.settle(None)

    def hear(self, answer: Needed | HoldersReading | Vouched) -> None:
        if asked := self._asked.get(answer.id):
            if isinstance(answer, Vouched):
                asked.settle(answer.holder)
            elif isinstance(answer, HoldersReading):
                asked.read_bytes, asked.read_at = answer.read_bytes, time.monotonic()
            elif not asked.needed.done():
                asked.needed.set_result(answer)

    async def confirm(self, order: ConfirmElsewhere) -> None:
        looking = self._looking[order.version] = asyncio.create_task(self._ask_all(order))
        was_paused = False
        try:
            while not (looking.done() or was_paused):
                awake_at = time.monotonic()
                await asyncio.wait([looking], timeout=REPORT_EVERY_S)
                was_paused = time.monotonic() > awake_at + REPORT_EVERY_S + PAUSE_S
        finally:
            looking.cancel()
            del self._looking[order.version]
        is_void = was_paused or looking.cancelled()
        if not looking.done():
            # Its own tasks may report until it has cancelled them, and no news may follow the answer.
            await asyncio.wait([looking])
        self._emit(LookedElsewhere(order.version, called_off=True) if is_void else looking.result())

    def call_off(self, version: str) -> None:
        if looking := self._looking.get(version):
            looking.cancel()

    async def _ask_all(self, order: ConfirmElsewhere) -> LookedElsewhere:
        number = next(self._ids)
        asked = self._asked[number] = _Asked()
        try:
            if self._helped:
                hashes = tuple(file.sha256 for file in order.manifest.files) if order.manifest else None
                self._send(GivingUp(number, order.version, hashes))
                await _first_of(asked.needed, asked.holder, within_s=CONTROLLER_S)
            return await self._look_elsewhere(order, asked)
        finally:
            del self._asked[number]

    async def _look_elsewhere(self, order: ConfirmElsewhere, asked: _Asked) -> LookedElsewhere:
        version = order.version
        if not asked.needed.done():
            return await self._ask_origin_alone(order)
        needed = asked.needed.result()
        if not needed.files:
            return LookedElsewhere(version)
        origin = asyncio.create_task(self._ask_origin(version, needed, asked))
        try:
            await _first_of(origin, asked.holder)
            if asked.holder.done() and (holder := asked.holder.result()):
                return LookedElsewhere(version, holder=holder)
            return await origin
        finally:
            origin.cancel()

    async def _ask_origin_alone(self, order: ConfirmElsewhere) -> LookedElsewhere:
        """No controller has said which files are needed, so the origin's record of the name does.

        It outranks the copy's own, since a disk from another cluster may hold other files under that name.
        """
        version, nobody = order.version, _Asked()
        nobody.settle(None)
        try:
            saved = await self._origin.claimed(version)
            if (manifest := saved or order.manifest) is None:
                return LookedElsewhere(version, problem="it has no record of that version")
            answer = await self._ask_origin(version, Needed(0, manifest.files, saved), nobody)
            if answer.lost and await self._origin.has_purged(version):
                return LookedElsewhere(version, problem=_PURGED)
        except Exception as error:  # Nothing that the origin answers may stop the agent.
            return LookedElsewhere(version, problem=str(error) or repr(error))
        return answer

    async def _ask_origin(self, version: str, needed: Needed, asked: _Asked) -> LookedElsewhere:
        files, saved, holder = needed.files, needed.saved, asked.holder
        asked.files = files
        patience_s = (HOLDER_S + sum(file.bytes for file in files) / HOLDER_BYTES_PER_S) * needed.holders**2
        await asyncio.wait([holder], timeout=HEAD_START_S)
        while True:
            asked.proof_before = self._origin.proof_bytes
            try:
                lost = await self._lost_among(version, files, asked, read=False)
                self._report(version, asked)
                await self._await_holders(version, asked, patience_s)
                lost = lost or await self._lost_among(version, files, asked, read=True)
                return LookedElsewhere(version, lost, saved=saved)
            except Exception as error:  # Nothing that the origin answers may stop the agent.
                problem = str(error) or repr(error)
            if holder.done():
                return LookedElsewhere(version, problem=problem)
            if not self._report_holders(version, asked):
                self._emit(Confirming(version, problem=problem))
            await asyncio.wait([holder], timeout=REPORT_EVERY_S)

    async def _await_holders(self, version: str, asked: _Asked, patience_s: float) -> None:
        began_at = time.monotonic()
        while not asked.holder.done():
            until = min(began_at + patience_s, max(began_at, asked.read_at) + HOLDERS_IDLE_S)
            if (left_s := until - time.monotonic()) <= 0:
                return
            await asyncio.wait([asked.holder], timeout=min(left_s, REPORT_EVERY_S))
            self._report_holders(version, asked)

    async def _lost_among(
        self, version: str, files: Sequence[FileEntry], asked: _Asked, read: bool
    ) -> tuple[str, ...]:
        looking = asyncio.create_task(self._origin.lost_among(files, read=read))
        try:
            while not (await asyncio.wait([looking], timeout=REPORT_EVERY_S))[0]:
                # A look at thousands of files is progress too.
                if read or self._origin.proof_bytes > asked.proof_before:
                    self._report(version, asked)
                else:
                    self._report_holders(version, asked)
            return looking.result()
        finally:
            looking.cancel()

    def _report_holders(self, version: str, asked: _Asked) -> bool:
        """Says whether one is reading."""
        if is_reading := time.monotonic() < asked.read_at + READING_S:
            self._report(version, asked)
        return is_reading

    def _report(self, version: str, asked: _Asked) -> None:
        read_bytes = asked.read_bytes + self._origin.proof_bytes - asked.proof_before
        ranges = self._origin.ranges_proved(asked.files)
        self._emit(Confirming(version, read_bytes, holders_bytes=asked.read_bytes, ranges=ranges))


async def _first_of(*futures: asyncio.Future[Any], within_s: float | None = None) -> None:
    await asyncio.wait(futures, timeout=within_s, return_when=asyncio.FIRST_COMPLETED)
