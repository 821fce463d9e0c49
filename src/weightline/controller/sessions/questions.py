"""Asking an agent something, through whichever controller it is connected to."""

import asyncio
import itertools
from random import Random

from weightline.controller.mesh import Mesh
from weightline.controller.messages import Ask
from weightline.controller.sessions.agents import AgentSessions
from weightline.policy.telemetry import DEAF, Telemetry
from weightline.protocol.messages import Answer, Query, Question, VerifyCopies
from weightline.records.reasons import Code, WeightlineError
from weightline.records.reports import Presence

CHECK_S = 0.5
MAX_ASKINGS = 2
"""Through how many controllers a question is asked. An agent that moves drops it, so once is not enough."""
REPEAT_S = (1.0, 30.0)
"""The first and the longest pause before it is repeated through the same controller.

A question or its answer is lost with an agent's process, or with a connection that is soon back.
"""
LOGS_TIMEOUT_S = 5.0
VERIFY_TIMEOUT_S = 4 * 3600.0


class Questions:
    """Puts a question, such as a request for logs, to any agent, and waits for its answer."""

    def __init__(self, mesh: Mesh, sessions: AgentSessions, telemetry: Telemetry, rng: Random) -> None:
        self._mesh = mesh
        self._sessions = sessions
        self._telemetry = telemetry
        self._ids = itertools.count(rng.getrandbits(62))
        self._asked: dict[int, asyncio.Future[Answer]] = {}
        self._passed_on: dict[tuple[str, int], tuple[str, Query]] = {}
        self._verdicts: dict[tuple[str, int], Answer] = {}
        """Recent answers to VerifyCopies. A repeat that crosses one must not have the disk read again."""

    async def ask(self, machine: str, ask: Query) -> Answer:
        loop = asyncio.get_running_loop()
        give_up_at = loop.time() + _timeout_s(ask)
        question_id = next(self._ids)
        answer: asyncio.Future[Answer] = loop.create_future()
        self._asked[question_id] = answer
        try:
            asked: list[str] = []
            pause_s, repeat_at = REPEAT_S[0], loop.time()
            while not answer.done() and self._may_answer(machine) and loop.time() < give_up_at:
                if self._telemetry.deaf and machine in self._telemetry.unsure:
                    raise WeightlineError.of(DEAF)
                homes = self._telemetry.homes(machine)
                if homes and not (asked and asked[-1] in homes):
                    if len(asked) == MAX_ASKINGS:
                        break
                    asked.append(homes[0])
                    repeat_at = loop.time()
                if homes and loop.time() >= repeat_at:
                    self._mesh.send(asked[-1], Ask(question_id, machine, ask))
                    repeat_at, pause_s = loop.time() + pause_s, min(2 * pause_s, REPEAT_S[1])
                await asyncio.wait([answer], timeout=CHECK_S)
        finally:
            del self._asked[question_id]
        if not answer.done():
            raise WeightlineError(Code.MACHINE_SILENT, f"machine {machine} is not answering")
        return answer.result()

    def pass_on(self, asker: str, ask: Ask) -> None:
        if answer := self._verdicts.get(key := (ask.machine, ask.id)):
            self._mesh.send(asker, answer)
            return
        if key not in self._passed_on:
            asyncio.get_running_loop().call_later(_timeout_s(ask.ask), self._passed_on.pop, key, None)
        self._passed_on[key] = asker, ask.ask
        self._sessions.ask(ask.machine, Question(ask.id, ask.ask))

    def answered(self, answer: Answer) -> None:
        if (waiting := self._asked.get(answer.id)) and not waiting.done():
            waiting.set_result(answer)

    def _may_answer(self, machine: str) -> bool:
        """Whether the machine is heard, or is between controllers. A forgotten machine has no report."""
        presence = self._telemetry.presence(machine)
        return presence is Presence.HEARD or (
            presence is Presence.UNKNOWN and machine in self._telemetry.reports
        )

    def pass_back(self, machine: str, answer: Answer) -> None:
        if passed_on := self._passed_on.pop(key := (machine, answer.id), None):
            asker, query = passed_on
            if isinstance(query, VerifyCopies):
                self._verdicts[key] = answer
                asyncio.get_running_loop().call_later(2 * REPEAT_S[1], self._verdicts.pop, key, None)
            self._mesh.send(asker, answer)


def _timeout_s(ask: Query) -> float:
    return VERIFY_TIMEOUT_S if isinstance(ask, VerifyCopies) else LOGS_TIMEOUT_S
