"""Finding out whether the origin has those of a copy's files that any version needs."""

import asyncio
import itertools
import threading
import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from weightline.origin.tasks import drop
from weightline.policy.agent.actions import ConfirmElsewhere
from weightline.policy.agent.events import Confirming, Event, LookedElsewhere
from weightline.protocol.messages import GivingUp, Needed, Proving, ProvingTurn, Vouched
from weightline.records.manifests import FileEntry
from weightline.records.proofs import FRESH_S, SLOW_HASH_S
from weightline.records.reasons import WeightlineError
from weightline.transfer.origin_reader import OriginReader

CONTROLLER_S = 5.0
REPORT_EVERY_S = 1.0
FIRST_REPORT_S = 0.15
"""A read shows its rate this early, since that decides whether a start goes on in memory."""
PAUSE_S = 3.0
"""A question that was out while this process stood still for so long is put again. Its answer may be old."""
_NO_CONTROLLER = "no controller has asked a trusted site for this guest"
_PURGED = "it was purged, and only a controller can tell whether another version needs its files"

_Answer = Needed | Vouched | ProvingTurn


class _TakesADownload(Exception):
    pass


class Confirmations:
    """Answers each ConfirmElsewhere. A controller says which files are needed, or else the origin does."""

    def __init__(
        self, origin: OriginReader, send: Callable[[GivingUp | Proving], bool], emit: Callable[[Event], None]
    ) -> None:
        """`send` says whether a controller is connected."""
        self._origin = origin
        self._send = send
        self._emit = emit
        self._ids = itertools.count()
        self._asked: dict[int, asyncio.Future[_Answer]] = {}
        self._looking: dict[str, asyncio.Task[LookedElsewhere]] = {}
        self._found_lost: set[str] = set()
        """SHA-256s for which no look counts, since it might not show the damage."""
        self._doubted: set[str] = set()
        """Those for which no other site's word counts, since that site may not know of the damage."""

    def doubt(self, sha256: str) -> None:
        """Some store has that file wrong."""
        self._doubted.add(sha256)

    def hear(self, answer: _Answer) -> None:
        """A Vouched that comes first means that the controller cannot tell."""
        if (asked := self._asked.get(answer.id)) and not asked.done():
            asked.set_result(answer)

    def begin(self, order: ConfirmElsewhere, tasks: asyncio.TaskGroup) -> None:
        self._doubted.update(order.doubted)
        looking = self._looking[order.version] = asyncio.create_task(self._look(order))
        tasks.create_task(self._answer(order.version, looking))

    def call_off(self, version: str) -> None:
        if looking := self._looking.get(version):
            looking.cancel()

    async def _answer(self, version: str, looking: asyncio.Task[LookedElsewhere]) -> None:
        was_paused = False
        try:
            while not (looking.done() or was_paused):
                awake_at = time.monotonic()
                await asyncio.wait([looking], timeout=REPORT_EVERY_S)
                was_paused = time.monotonic() > awake_at + REPORT_EVERY_S + PAUSE_S
        finally:
            looking.cancel()
            del self._looking[version]
        is_void = was_paused or looking.cancelled()
        if not looking.done():
            # It may report until it has been cancelled, and no news may follow the answer.
            await asyncio.wait([looking])
        self._emit(LookedElsewhere(version, called_off=True) if is_void else looking.result())

    async def _look(self, order: ConfirmElsewhere) -> LookedElsewhere:
        needed = await self._ask_controller(order)
        try:
            return await (self._read(order, needed) if needed else self._read_by_the_origins_records(order))
        except Exception as error:  # Nothing that the origin answers may stop the agent.
            return LookedElsewhere(order.version, problem=str(error) or repr(error))

    async def _ask_controller(self, order: ConfirmElsewhere) -> Needed | None:
        hashes = tuple(file.sha256 for file in order.manifest.files) if order.manifest else None
        asking = asyncio.create_task(self._ask(GivingUp(next(self._ids), order.version, hashes)))
        try:
            while not (await asyncio.wait([asking], timeout=REPORT_EVERY_S))[0]:
                self._emit(Confirming(order.version, awaits_controller=True))
        finally:
            asking.cancel()
        return needed if isinstance(needed := asking.result(), Needed) else None

    async def _ask(self, question: GivingUp | Proving) -> _Answer | None:
        answer = self._asked[question.id] = asyncio.get_running_loop().create_future()
        try:
            if self._send(question):
                await asyncio.wait([answer], timeout=CONTROLLER_S)
        finally:
            del self._asked[question.id]
        return answer.result() if answer.done() else None

    async def _read_by_the_origins_records(self, order: ConfirmElsewhere) -> LookedElsewhere:
        """They outrank the copy's own, since a disk from another cluster may use that name too."""
        saved = await self._origin.claimed(order.version)
        if (manifest := saved or order.manifest) is None:
            return LookedElsewhere(order.version, problem="it has no record of that version")
        answer = await self._read(order, Needed(0, manifest.files, saved))
        if not (answer.lost and await self._origin.has_purged(order.version)):
            return answer
        if order.alone:
            answer = await self._read(order, Needed(0, await self._origin.needed_among(manifest.files)))
        return LookedElsewhere(order.version, problem=_PURGED) if answer.lost else answer

    async def _read(self, order: ConfirmElsewhere, needed: Needed) -> LookedElsewhere:
        """Only a read that began after some damage was found can show that to be mended."""
        if not (hashes := {file.sha256 for file in needed.files}):
            return LookedElsewhere(order.version)
        lost, doubted, answer = hashes & self._found_lost, hashes & self._doubted, None
        order = replace(order, only_look=order.only_look and not lost)
        if needed.may_rely and not (order.only_look or lost or doubted):
            answer = await self._ask_origin_or_sites(order, needed)
        if answer is None or (hashes & self._doubted and not answer.lost):
            answer = await self._ask_origin(order, needed)
        if answer.lost or answer.problem:
            self._found_lost.update(answer.lost)
            return answer
        self._found_lost -= lost
        self._doubted -= set() if order.only_look else doubted
        return replace(answer, lost=tuple(sorted(hashes & self._found_lost)))

    async def _ask_origin_or_sites(self, order: ConfirmElsewhere, needed: Needed) -> LookedElsewhere:
        """Other sites are asked only if the origin cannot answer, is slow, or would be read whole."""
        answer = None
        try:
            answer = await self._ask_origin_first(order, needed)
            if not answer.problem:
                return answer
        except _TakesADownload:
            pass
        except WeightlineError as error:
            answer = LookedElsewhere(order.version, problem=str(error))
        word = await self._await_other_sites(Proving(0, order.version, by="reading"), needed)
        return (answer or await self._ask_origin(order, needed)) if word.problem else word

    async def _ask_origin_first(self, order: ConfirmElsewhere, needed: Needed) -> LookedElsewhere:
        """If a start waits while the origin hashes, another site may vouch sooner, and so spare it.

        While one is likely to, the hashing gives way to that of versions for which none can.
        """
        hashing, first = threading.Event(), replace(order, ahead=order.ahead or needed.has_seniors)
        asking = [origin := asyncio.create_task(self._ask_origin(first, needed, hashing))]
        try:
            while not (await asyncio.wait(asking, timeout=SLOW_HASH_S, return_when="FIRST_COMPLETED"))[0]:
                if hashing.is_set() and not (order.ahead or asking[1:]):
                    question = Proving(0, order.version, by="reading")
                    asking.append(asyncio.create_task(self._await_other_sites(question, needed, False)))
            if not (origin.done() or asking[1].result().problem):
                return asking[1].result()
            if origin.done() or first == order:
                return await origin
        finally:
            drop(*asking)
        return await self._ask_origin(order, needed)

    async def _ask_origin(
        self, order: ConfirmElsewhere, needed: Needed, hashing: threading.Event | None = None
    ) -> LookedElsewhere:
        """With `hashing` it downloads nothing, and sets that once the origin hashes."""
        version, files, before = order.version, needed.files, self._checked_bytes()
        if needed.proved_by == "trusted_site":
            return await self._await_other_sites(Proving(0, version, order.only_look), needed)
        began_at = time.monotonic()
        lost = await self._lost_among(order, files, before, hashing)
        return LookedElsewhere(
            version, lost, saved=needed.saved, age_s=min(time.monotonic() - began_at, FRESH_S)
        )

    async def _await_other_sites(
        self, question: Proving, needed: Needed, shown: bool = True
    ) -> LookedElsewhere:
        while True:
            asked_at = time.monotonic()
            answer = await self._ask(replace(question, id=next(self._ids)))
            answer = answer if isinstance(answer, ProvingTurn) else ProvingTurn(0)
            if (turn := answer.turn).lost or turn.counts_s is not None:
                age_s = turn.age_s + time.monotonic() - asked_at
                return LookedElsewhere(question.version, turn.lost, saved=needed.saved, age_s=age_s)
            if not turn.wait:
                return LookedElsewhere(question.version, problem=answer.problem or _NO_CONTROLLER)
            if shown:
                self._emit(Confirming(question.version, turn.progress, 0))

    async def _lost_among(
        self,
        order: ConfirmElsewhere,
        files: Sequence[FileEntry],
        before: int,
        hashing: threading.Event | None,
    ) -> tuple[str, ...]:
        reading, loop = hashing or threading.Event(), asyncio.get_running_loop()
        ahead = order.ahead or (order.is_shared and self._would_download)
        hashed = self._origin.hashed_bytes

        def report() -> None:
            # A look at thousands of files is progress too.
            count = self._checked_bytes() - before
            if not (looking.done() or looking.cancelling()) and (count or reading.is_set()):
                ranges, is_hashed = self._origin.ranges_proved(files), self._origin.hashed_bytes > hashed
                self._emit(Confirming(order.version, count, ranges, is_hashed=is_hashed))

        def on_reading() -> None:
            if hashing and self._would_download:
                raise _TakesADownload
            reading.set()
            loop.call_soon_threadsafe(loop.call_later, FIRST_REPORT_S, report)

        looking = asyncio.create_task(
            self._origin.lost_among(files, read=not order.only_look, ahead=ahead, on_reading=on_reading)
        )
        try:
            while not (await asyncio.wait([looking], timeout=REPORT_EVERY_S))[0]:
                report()
            return looking.result()
        finally:
            looking.cancel()

    @property
    def _would_download(self) -> bool:
        return not self._origin.stores.origin.bucket.is_own

    def _checked_bytes(self) -> int:
        return self._origin.proof_bytes + self._origin.hashed_bytes
