"""Asking an agent that is changing controller."""

import asyncio
from random import Random
from types import SimpleNamespace

from weightline.controller.sessions.questions import Questions
from weightline.policy.telemetry import Telemetry
from weightline.protocol.messages import Answer, ReadLogs


async def test_a_question_follows_an_agent_that_moves():
    telemetry, sent = Telemetry(), asyncio.Queue()
    questions = Questions(
        SimpleNamespace(send=lambda *call: sent.put_nowait(call)), SimpleNamespace(), telemetry, Random(0)
    )
    for controller in ("c0", "c1"):
        telemetry.set_relaying(controller, True, 0)
    telemetry.claim("c0", ["m0"])
    asking = asyncio.create_task(questions.ask("m0", ReadLogs("s-1", 10)))
    assert (await sent.get())[0] == "c0"
    telemetry.release("c0", ["m0"], silent_at=1)
    telemetry.claim("c1", ["m0"])
    home, ask = await sent.get()
    questions.answered(Answer(ask.id, "text"))
    assert (home, (await asking).text) == ("c1", "text")
