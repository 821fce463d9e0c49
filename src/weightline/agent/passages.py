"""A gateway's questions to its controller about visitors from other sites."""

import asyncio
from collections.abc import Callable
from itertools import count

from weightline.protocol.messages import Admitted, Visited
from weightline.records.crossings import Passage, Visit

REPEAT_S = 0.5


class Passages:
    def __init__(self, send: Callable[[Visited], None]) -> None:
        self._send = send
        self._ids = count()
        self._open: dict[int, asyncio.Future[Passage]] = {}

    async def ask(self, visit: Visit, credential: str, again: bool) -> Passage:
        """Repeats the question until some controller answers."""
        question = Visited(next(self._ids), visit, credential, again)
        answer = self._open[question.id] = asyncio.Future[Passage]()
        try:
            while not answer.done():
                self._send(question)
                await asyncio.wait([answer], timeout=REPEAT_S)
            return answer.result()
        finally:
            self._open.pop(question.id, None)

    def hear(self, message: Admitted) -> None:
        if answer := self._open.pop(message.id, None):
            answer.set_result(message.passage)
