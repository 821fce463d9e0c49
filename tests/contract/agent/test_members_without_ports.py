"""A member of a group that takes no POST follows rank 0, and is found out if it listens after all."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.agent.confined import home
from tests.support.agent.launcher import Launcher, launcher, until
from tests.support.servers import engine
from weightline.agent.launcher.keeper_record import MODELS, Notes, read_record
from weightline.agent.launcher.processes import RECORD_VARIABLE
from weightline.policy.agent import events
from weightline.policy.agent.actions import MoveLoad
from weightline.records.loads import MAIN, Goal, Load, Step, Wanted
from weightline.records.starts import Member, Start, StartSpec, State

__all__ = ["home"]
ATTACH, RELOAD = Wanted("a", "a:1", 1), Wanted(MAIN, "m:2", 1)
DETACH = replace(ATTACH, goal=Goal.GONE)
MEMBER = Member("s-group", 1, ("a", "b"), ("h0", "h1"), 5)


@pytest.fixture
def runtimes(home: Path) -> dict[str, object]:
    runtime = engine.runtime(home / "engine")
    (home / "engine/hold-start").touch()
    return {"r": runtime}


async def run_member(agent: Launcher) -> None:
    for version in ("m:1", "m:2", "a:1"):
        agent.add_copy(version, w=version)
    agent.prepare(Start("s-1", StartSpec("m:1", 0, "r"), State.PLACED, 0.0, member=MEMBER))
    await agent.next("s-1", events.ServerReady)


def notes_of(agent: Launcher) -> Notes:
    keeper = agent.server("s-group").parent()
    with open(f"/proc/{keeper.pid}/fd/{keeper.environ()[RECORD_VARIABLE]}", "rb") as record:
        return read_record(record.fileno())[1]


@pytest.mark.parametrize(("wanted", "copy"), [(RELOAD, "m@1"), (DETACH, "a@1")])
async def test_it_keeps_its_copy_until_rank_0_has_returned(home, runtimes, wanted, copy):
    async with launcher(home, runtimes) as agent:
        await run_member(agent)
        await agent.move("s-1", ATTACH)
        agent.servers.move_load(MoveLoad("s-1", wanted := replace(wanted, awaits_head=True)))
        await until(lambda: notes_of(agent).awaits_head)
    async with launcher(home, runtimes) as agent:
        assert wanted in [load.asked for load in agent.events[0].adopted[0].loads]
        assert (file := Path(f"/proc/{agent.server('s-group').pid}/root{MODELS}/{copy}/w")).exists()
        agent.servers.follow_head("s-1", wanted.key)
        assert await agent.moved("s-1", wanted) == Load(*wanted.key, Step(wanted.goal))
        assert not file.exists()


async def test_it_gets_the_hook_if_it_listens_while_rank_0_is_in_it(home, runtimes):
    async with launcher(home, runtimes) as agent:
        await run_member(agent)
        agent.servers.move_load(MoveLoad("s-1", replace(RELOAD, awaits_head=True)))
        await until(lambda: notes_of(agent).awaits_head)
        (home / "engine/hold-start").unlink()
        assert await agent.moved("s-1", RELOAD) and engine.notes(home / "engine", "load")


@pytest.mark.parametrize("wanted", [ATTACH, RELOAD])
async def test_any_agent_finds_out_what_it_missed_if_it_listens_later(home, runtimes, wanted):
    async with launcher(home, runtimes) as agent:
        await run_member(agent)
        assert await agent.move("s-1", wanted) == Load(*wanted.key)
    async with launcher(home, runtimes) as agent:
        (home / "engine/hold-start").unlink()
        if wanted is RELOAD:
            assert "only after on_load" in (await agent.next("s-1", events.ServerTrouble)).reason.message
        else:
            reasons = await until(
                lambda: [x.load.reason for x in agent.seen("s-1", events.LoadMoved) if x.load.reason]
            )
            assert reasons[0].cause == "hook_missed"
            assert await agent.move("s-1", DETACH) and not engine.notes(home / "engine", "detach")
