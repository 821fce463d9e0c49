"""Finding out whether a copy's bytes are elsewhere: with a holder that vouches for them, or at the origin."""

import asyncio
import itertools
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from weightline.policy.agent.actions import ConfirmElsewhere
from weightline.policy.agent.events import Confirming, Event, LookedElsewhere
from weightline.protocol.messages import GivingUp, Needed, Vouched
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
REPORT_EVERY_S = 1.0


@dataclass
class _Asked:
    """The two answers that a controller gives."""

    needed: asyncio.Future[Needed] = field(default_factory=asyncio.Future)
    holder: asyncio.Future[str | None] = field(default_factory=asyncio.Future)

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

    def hear(self, answer: Needed | Vouched) -> None:
        if asked := self._asked.get(answer.id):
            if isinstance(answer, Vouched):
                asked.settle(answer.holder)
            elif not asked.needed.done():
                asked.needed.set_result(answer)

    async def confirm(self, order: ConfirmElsewhere) -> None:
        looking = self._looking[order.version] = asyncio.create_task(self._ask_all(order))
        try:
            await asyncio.wait([looking])
        finally:
            looking.cancel()
            del self._looking[order.version]
        self._emit(
            LookedElsewhere(order.version, called_off=True) if looking.cancelled() else looking.result()
        )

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
        origin = asyncio.create_task(self._ask_origin(version, needed, asked.holder))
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
        try:
            saved = await self._origin.claimed(order.version)
        except Exception as error:  # Nothing that the origin answers may stop the agent.
            return LookedElsewhere(order.version, problem=str(error) or repr(error))
        if (manifest := saved or order.manifest) is None:
            return LookedElsewhere(order.version, problem="it has no record of that version")
        nobody: asyncio.Future[str | None] = asyncio.Future()
        nobody.set_result(None)
        return await self._ask_origin(order.version, Needed(0, manifest.files, saved), nobody)

    async def _ask_origin(
        self, version: str, needed: Needed, holder: asyncio.Future[str | None]
    ) -> LookedElsewhere:
        files, saved = needed.files, needed.saved
        patience_s = (HOLDER_S + sum(file.bytes for file in files) / HOLDER_BYTES_PER_S) * needed.holders**2
        await asyncio.wait([holder], timeout=HEAD_START_S)
        while True:
            try:
                lost = await self._origin.lost_among(files, read=False)
                self._emit(Confirming(version))
                await asyncio.wait([holder], timeout=patience_s)
                return LookedElsewhere(version, lost or await self._read(version, files), saved=saved)
            except Exception as error:  # Nothing that the origin answers may stop the agent.
                problem = str(error) or repr(error)
            if holder.done():
                return LookedElsewhere(version, problem=problem)
            self._emit(Confirming(version, problem=problem))
            await asyncio.wait([holder], timeout=REPORT_EVERY_S)

    async def _read(self, version: str, files: Sequence[FileEntry]) -> tuple[str, ...]:
        reading = asyncio.create_task(self._origin.lost_among(files, read=True))
        try:
            while not (await asyncio.wait([reading], timeout=REPORT_EVERY_S))[0]:
                self._emit(Confirming(version, self._origin.proof_bytes))
            return reading.result()
        finally:
            reading.cancel()


async def _first_of(*futures: asyncio.Future[Any], within_s: float | None = None) -> None:
    await asyncio.wait(futures, timeout=within_s, return_when=asyncio.FIRST_COMPLETED)
