"""Asking an agent that is changing controller, or its connection."""

import asyncio
from random import Random
from types import SimpleNamespace

from weightline.controller.messages import Ask
from weightline.controller.sessions import agents
from weightline.controller.sessions import questions as asking_module
from weightline.controller.sessions.questions import Questions
from weightline.policy.telemetry import Telemetry
from weightline.protocol.messages import Answer, ReadLogs, VerifyCopies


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


async def test_a_question_reaches_an_agent_that_comes_back_to_the_same_controller(monkeypatch):
    monkeypatch.setattr(asking_module, "CHECK_S", 0.001)
    monkeypatch.setattr(asking_module, "REPEAT_S", (0.001, 0.001), raising=False)
    telemetry, sessions, sent = Telemetry(), agents.AgentSessions(*[None] * 5), asyncio.Queue()
    mesh = SimpleNamespace(send=lambda _, ask: questions.pass_on("c0", ask))
    questions = Questions(mesh, sessions, telemetry, Random(0))
    telemetry.set_relaying("c0", True, 0)
    telemetry.claim("c0", ["m0"])
    asking = asyncio.create_task(questions.ask("m0", VerifyCopies(None)))
    for _ in range(2):
        sessions._sessions["m0"] = agents._Session("m0", SimpleNamespace(send=sent.put_nowait))
        question = await asyncio.wait_for(sent.get(), 20)
        await asyncio.sleep(0.05)
        assert sent.empty()
    questions.answered(Answer(question.id, checked=("m:1",)))
    assert (await asking).checked == ("m:1",)


async def test_a_repeat_that_crosses_the_answer_has_no_disk_read_again():
    sessions, asked, answers = agents.AgentSessions(*[None] * 5), [], []
    questions = Questions(
        SimpleNamespace(send=lambda _, answer: answers.append(answer)), sessions, None, Random(0)
    )
    session = sessions._sessions["m0"] = agents._Session("m0", SimpleNamespace(send=asked.append))
    ask, answer = Ask(7, "m0", VerifyCopies()), Answer(7, checked=("m:1",))
    questions.pass_on("c1", ask)
    session.open_questions.clear()
    questions.pass_back("m0", answer)
    questions.pass_on("c1", ask)
    assert (len(asked), answers) == (1, [answer, answer])
