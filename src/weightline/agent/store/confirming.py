"""Finding out whether the origin has those of a copy's files that any version needs."""

import asyncio
import itertools
import time
from collections.abc import Callable, Sequence
from functools import partial

from msgspec.structs import replace

from weightline.origin.turns import SharedProof
from weightline.policy.agent.actions import ConfirmElsewhere
from weightline.policy.agent.events import Confirming, Event, LookedElsewhere
from weightline.protocol.messages import GivingUp, Needed, Proving, ProvingTurn, Vouched
from weightline.records.manifests import FileEntry
from weightline.records.proofs import FRESH_S, Attempt, Turn
from weightline.transfer.origin_reader import OriginReader

CONTROLLER_S = 5.0
REPORT_EVERY_S = 1.0
PAUSE_S = 3.0
"""A question that was out while this process stood still for so long is put again. Its answer may be old."""
_NO_CONTROLLER = "no controller has asked a trusted site for this guest"
_PURGED = "it was purged, and only a controller can tell whether another version needs its files"

_Answer = Needed | Vouched | ProvingTurn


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
        """SHA-256s for which no other machine's read counts, since it may be older than the damage."""

    def hear(self, answer: _Answer) -> None:
        """A Vouched that comes first means that the controller cannot tell."""
        if (asked := self._asked.get(answer.id)) and not asked.done():
            asked.set_result(answer)

    def begin(self, order: ConfirmElsewhere, tasks: asyncio.TaskGroup) -> None:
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
        version, files, before = order.version, needed.files, self._origin.proof_bytes
        hashes = {file.sha256 for file in files}
        counts_s, began_at = partial(self._origin.proof_counts_s, files), time.monotonic()

        async def lost_among(read: bool) -> tuple[str, ...]:
            lost: tuple[str, ...] = ()
            if read and not counts_s():
                # A quick look finds most losses, and an origin that is away, before a read that may be long.
                lost = await self._lost_among(order, files, before, read=False)
                self._report(version, files, before)
            lost = lost or await self._lost_among(order, files, before, read)
            self._found_lost.update(lost)
            if read and not lost:
                self._found_lost -= hashes
            return lost

        async def take_turn(attempt: Attempt) -> Turn:
            answer = await self._ask(Proving(next(self._ids), version, attempt))
            return answer.turn if isinstance(answer, ProvingTurn) else Turn()

        if not files:
            return LookedElsewhere(version)
        is_guest = needed.proved_by == "trusted_site"
        # A custodian's read counts only for a moment, so it is of no use ahead of need.
        if needed.may_rely and (is_guest or not order.only_look) and not (order.ahead or counts_s()):
            question = Proving(0, version, by="reading")
            if (word := (await self._await_other_sites(question)).turn).counts_s is not None:
                return LookedElsewhere(version, saved=needed.saved, age_s=word.age_s)
        if is_guest:
            answer = await self._await_other_sites(Proving(0, version))
            if not (proof := answer.turn).lost and proof.counts_s is None:
                return LookedElsewhere(version, problem=answer.problem or _NO_CONTROLLER)
        elif order.only_look and not hashes & self._found_lost:
            proof = Turn(lost=await lost_among(False))
        elif needed.proved_by == "agent" or counts_s() or hashes & self._found_lost:
            proof = Turn(lost=await lost_among(True), counts_s=counts_s())
        else:
            proof = await SharedProof(
                files,
                take_turn,
                lambda attempt: self._send(Proving(next(self._ids), version, attempt)),
                lost_among,
                counts_s,
                lambda: self._origin.proof_bytes - before,
                lambda progress: self._emit(Confirming(version, progress, 0)),
                order.ahead,
            ).run()
        age_s = proof.age_s if is_guest else min(time.monotonic() - began_at, FRESH_S)
        return LookedElsewhere(
            version, proof.lost, saved=needed.saved, counts_s=proof.counts_s or 0.0, age_s=age_s
        )

    async def _await_other_sites(self, question: Proving) -> ProvingTurn:
        asked_at = time.monotonic()
        while isinstance(answer := await self._ask(replace(question, id=next(self._ids))), ProvingTurn):
            if not answer.turn.wait:
                age_s = answer.turn.age_s + time.monotonic() - asked_at
                return replace(answer, turn=replace(answer.turn, age_s=age_s))
            asked_at = time.monotonic()
            self._emit(Confirming(question.version, answer.turn.progress, 0))
        return ProvingTurn(0)

    async def _lost_among(
        self, order: ConfirmElsewhere, files: Sequence[FileEntry], before: int, read: bool
    ) -> tuple[str, ...]:
        looking = asyncio.create_task(self._origin.lost_among(files, read=read, ahead=order.ahead))
        try:
            while not (await asyncio.wait([looking], timeout=REPORT_EVERY_S))[0]:
                # A look at thousands of files is progress too.
                if read or self._origin.proof_bytes > before:
                    self._report(order.version, files, before)
            return looking.result()
        finally:
            looking.cancel()

    def _report(self, version: str, files: Sequence[FileEntry], before: int) -> None:
        read_bytes = self._origin.proof_bytes - before
        self._emit(Confirming(version, read_bytes, self._origin.ranges_proved(files)))
