"""What was asked of a server's deployment and attachments outlasts the agent."""

from tests.support.agent.confined import home
from tests.support.agent.launcher import launcher
from tests.support.servers import engine
from weightline.policy.agent.actions import NoteWishes
from weightline.records.attachments import Attachment, Target
from weightline.records.deployments import RollLimits, Wish
from weightline.records.loads import Step, Wanted
from weightline.records.starts import Role, StartSpec

__all__ = ["home"]


async def test_the_next_agent_finds_the_latest_although_the_notes_were_summed_up(home):
    spec = StartSpec("m:1", params={"long": "x" * 2_000})
    kept, gone = (Attachment(alias, Target("chat"), alias, "a:1", 1) for alias in ("kept", "gone"))
    async with launcher(home, runtimes := {"r": engine.runtime(home / "engine")}) as agent:
        for version in ("m:1", "a:1"):
            agent.add_copy(version, w=version)
        start = await agent.run("r")
        agent.servers.note_wishes(NoteWishes(start, None, {"kept": kept, "gone": gone}))
        for count in range(1_500):
            wish = Wish("chat", spec, count, RollLimits(), 0.0, revision=(1, count, 1))
            agent.servers.note_wishes(
                NoteWishes(start, wish, {"gone": None}, role=(role := Role(True, wish.revision)))
            )
    async with launcher(home, runtimes) as agent:
        (found,) = agent.events[0].adopted
        assert (found.wish, found.attached, found.role) == (wish, (kept,), role)
        assert (await agent.move(start, Wanted("a", "a:1", 1))).step is Step.LOADED
