"""Getting a command to whichever controller leads, and its outcome back."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass
from random import Random

from weightline.catalog.catalog import Catalog
from weightline.controller.clock import Clock
from weightline.controller.health import Health
from weightline.controller.leader.history import ONCE_KEY_PREFIX, START_KEY_PREFIX
from weightline.controller.mesh import Mesh
from weightline.controller.messages import Decided, Submit
from weightline.records.changes import LoggedChange
from weightline.records.commands import Command, CreateStarts, Outcome
from weightline.records.reasons import Code, WeightlineError
from weightline.records.starts import EndedStart, Request, Start

RESEND_S = 2.0
RETRY_S = 0.02


@dataclass
class Intent:
    """What the call in progress is to log, with the first of its own commands that is accepted."""

    change: LoggedChange
    is_own: Callable[[Command], bool]
    backlog: int = 0
    is_over: bool = False


INTENT: ContextVar[Intent | None] = ContextVar("intent", default=None)


class Submitter:
    """Sends commands to the leader, and sends them again when the leader changes."""

    def __init__(
        self,
        clock: Clock,
        catalog: Catalog,
        mesh: Mesh,
        health: Health,
        rng: Random,
        prepare: Callable[[Command], Awaitable[None]] | None = None,
    ) -> None:
        self.prepare = prepare
        """Imports the versions that a command names."""
        self._rng = rng
        self._clock = clock
        self._health = health
        self._catalog = catalog
        self._mesh = mesh
        # Random, so that an answer meant for an earlier process of this controller matches nothing.
        self._ids = itertools.count(rng.getrandbits(62))
        self._pending: dict[int, tuple[Submit, asyncio.Future[Decided]]] = {}
        self._term = (0, 0)

    async def submit(
        self,
        command: Command,
        key: str | None = None,
        backlog: int = 0,
        unless_used: str | None = None,
        saving: str = "",
    ) -> Outcome:
        """Returns once the change is committed and in this controller's image."""
        self._health.refuse_if_others_serve()
        if self.prepare:
            await self.prepare(command)
        name = ONCE_KEY_PREFIX + (key or self._rng.randbytes(12).hex())
        call = ONCE_KEY_PREFIX + unless_used if unless_used else ""
        term, intent = self._term, INTENT.get()
        change = intent.change if intent and not intent.is_over and intent.is_own(command) else None
        backlog = intent.backlog if intent and change else backlog
        try:
            async with asyncio.timeout(self._health.hold_calls_s):
                decided = await self._ask_leader(
                    Submit(next(self._ids), name, command, backlog, not key, call, saving, change)
                )
                while True:
                    with suppress(WeightlineError):
                        await self._catalog.reach(decided.revision)
                        repeated = await self._look_up(command, decided.outcome.repeated)
                        break
                    await asyncio.sleep(RETRY_S)
        except TimeoutError:
            message = "the catalog did not answer, so the outcome is unknown; retry with the same key"
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message) from None
        outcome = decided.outcome
        if outcome.refusal and outcome.refusal.code is Code.OVERLOADED and term != self._term:
            message = "a new leader is overloaded, so the outcome is unknown; retry with the same key"
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, message)
        if outcome.refusal:
            raise WeightlineError.of(outcome.refusal)
        if intent and change:
            intent.is_over = True
        if len(repeated) < len(outcome.repeated):
            raise WeightlineError(Code.STARTS_EXPIRED, "this key's starts have ended and are no longer kept")
        return Outcome(repeated) if repeated else outcome

    def decided(self, decided: Decided) -> None:
        if (pending := self._pending.get(decided.id)) and not pending[1].done():
            pending[1].set_result(decided)

    def catalog_changed(self) -> None:
        # A leader's second commit shows that it is ready for commands.
        fence = self._catalog.fence
        if fence and fence.sequence > 0 and (term := (self._catalog.generation, fence.epoch)) != self._term:
            self._term = term
            asyncio.get_running_loop().call_soon(self.resend)

    def resend(self) -> None:
        for submit, _ in list(self._pending.values()):
            self._send(submit)

    async def _ask_leader(self, submit: Submit) -> Decided:
        answer: asyncio.Future[Decided] = asyncio.get_running_loop().create_future()
        self._pending[submit.id] = submit, answer
        try:
            while not answer.done():
                self._send(submit)
                await asyncio.wait([answer], timeout=RESEND_S * self._clock.stretch)
            return answer.result()
        finally:
            del self._pending[submit.id]

    def _send(self, submit: Submit) -> None:
        if fence := self._catalog.fence:
            self._mesh.send(fence.leader, submit)

    async def _look_up(self, command: Command, ids: tuple[str, ...]) -> tuple[Start, ...]:
        found = {start.name: start for start in map(self._catalog.state.live_start, ids) if start}
        if gone := [name for name in ids if name not in found]:
            found |= {
                name: ended.start for name, ended in (await self._catalog.read(EndedStart, gone)).items()
            }
        if len(found) < len(ids) and isinstance(command, CreateStarts):
            for request in (await self._catalog.read(Request, [START_KEY_PREFIX + command.key])).values():
                found = request.refused_starts() | found
        return tuple(found[name] for name in ids if name in found)
