"""An agent keeps to its machine's deadline with no help."""

import pytest
from msgspec.structs import replace

from weightline.policy.agent import AgentSettings, AgentState, actions, events
from weightline.records.deadlines import Deadline
from weightline.records.machines import Machine, MachineSpec
from weightline.records.orders import Orders
from weightline.records.starts import Member, Start, StartSpec, State

MACHINE = Machine("m0", MachineSpec("r0", 4, 10**9, 10**9, "-", {}), 1, "process")
NOTICE = Deadline("notice", 40, 40)
HEAD = Start("head", StartSpec("m:1", runtime="engine"), State.RUNNING, 0)
STARTS = (
    HEAD,
    replace(HEAD, name="peer", member=Member("g", 1)),
    replace(HEAD, name="pin", spec=StartSpec("m:1")),
)


def agent_with_servers() -> AgentState:
    agent = AgentState(AgentSettings("m0", 10**9, "/copies", default_runtime="pin"))
    agent.handle(events.Booted(tuple(events.Adoption(start, None, 1e9) for start in STARTS)), 0)
    return agent


def run(agent: AgentState, seconds: range, *kinds: type) -> list[tuple[int, actions.Action]]:
    done = ((now, action) for now in seconds for action in agent.handle(events.Tick(), now))
    return [(now, action) for now, action in done if isinstance(action, kinds)]


def test_it_stops_rank_0_first_and_kills_last_and_spares_pins_even_if_later_orders_give_more_time():
    agent = agent_with_servers()
    agent.handle(Orders(1, 1, MACHINE, STARTS, deadline=NOTICE), 0)
    agent.handle(Orders(1, 2, MACHINE, STARTS, deadline=NOTICE), 10)
    done = run(agent, range(10, 60), actions.StopServer, actions.KillServer)
    assert [(now, each.start_id) for now, each in done] == [
        (29, "head"),
        (34, "peer"),
        (39, "head"),
        (39, "peer"),
    ]


def test_a_saved_deadline_that_was_called_off_stops_nothing():
    agent = agent_with_servers()
    agent.handle(events.DeadlineFound(NOTICE, was_ordered=True), 0)
    agent.handle(Orders(1, 1, MACHINE, STARTS), 1)
    assert run(agent, range(1, 60), actions.StopServer, actions.AnnounceLeave) == []


@pytest.mark.parametrize("fault", ["restart", "pause"])
def test_an_agent_that_was_away_at_the_deadline_first_hears_whether_it_still_holds(fault):
    agent = agent_with_servers()
    if fault == "pause":
        done = agent.handle(Orders(1, 1, MACHINE, STARTS, deadline=NOTICE), 0)
    else:
        done = agent.handle(events.DeadlineFound(NOTICE, was_ordered=True), 50)
    done += agent.handle(events.Tick(), 50) + agent.handle(Orders(1, 2, MACHINE, STARTS), 51)
    assert not [each for each in done if isinstance(each, actions.StopServer | actions.KillServer)]


@pytest.mark.parametrize(("back_at", "stopped_at", "killed_at"), [(0, 29, 39), (31, 35, 39), (50, 60, 60)])
def test_a_saved_deadline_holds_if_no_controller_answers(back_at, stopped_at, killed_at):
    agent = agent_with_servers()
    agent.handle(events.DeadlineFound(NOTICE, was_ordered=True), back_at)
    done = run(agent, range(back_at, 70), actions.StopServer, actions.KillServer)
    assert [now for now, each in done if each.start_id == "head"] == [stopped_at, killed_at]


def test_it_announces_what_is_left_until_the_catalog_has_it_and_again_after_a_restore():
    agent = agent_with_servers()
    agent.handle(events.DeadlineFound(NOTICE), 0)
    assert [each.deadline.at for _, each in run(agent, range(1, 3), actions.AnnounceLeave)] == [39, 38]
    agent.handle(Orders(1, 1, replace(MACHINE, notice="notice"), STARTS, deadline=NOTICE), 3)
    assert run(agent, range(3, 9), actions.AnnounceLeave) == []
    assert actions.AnnounceLeave(NOTICE.seen_from(9)) in agent.handle(Orders(2, 1, MACHINE, STARTS), 9)


def test_a_notice_that_nobody_has_heard_lapses_long_after_its_deadline():
    agent = agent_with_servers()
    agent.handle(events.DeadlineFound(NOTICE), 0)
    assert run(agent, range(630, 650), actions.AnnounceLeave)[-1][0] == 640
    assert agent.deadlines.earliest is None
