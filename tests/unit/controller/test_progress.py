"""Reports of mere progress cost a controller a bounded effort, and hide nothing."""

import itertools
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.support.agent.scene import SPEC
from weightline.controller.leader import leadership
from weightline.controller.messages import AgentNews
from weightline.controller.sessions import agents
from weightline.controller.sessions.relay import STUDIED_A_TICK, Relay
from weightline.policy.progress import CROWD
from weightline.policy.telemetry import Telemetry
from weightline.protocol.controller_connection import ControllerConnection
from weightline.protocol.messages import HEARTBEAT_S, Answer, Heartbeat
from weightline.protocol.outbox import WINDOW, Outbox
from weightline.records.crossings import Flow
from weightline.records.machines import Inventory, Machine
from weightline.records.orders import Orders
from weightline.records.plans import FetchDetail, UnreachablePeer
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Holding, Phase, Report
from weightline.records.starts import Start, StartSpec, State

MACHINES = [f"m{number}" for number in range(10 * STUDIED_A_TICK)]


def fetching(machine: str, beat: int, **work) -> Report:
    return Report(machine, 1, beat, 1, 1, work=(replace(CopyWork("a:1", Phase.FETCHING, beat, 99), **work),))


class Controller:
    def __init__(self) -> None:
        self.now, self.telemetry, self.studied, self.latest = 0.0, Telemetry(), [], {}
        clock = SimpleNamespace(listening_s=0.0, monotonic=lambda: self.now)
        self.relay = Relay(clock, SimpleNamespace(name="c0", hears=lambda _: True), self.telemetry)
        self.relay.on_news, self.relay.on_progress = self.studied.extend, self.latest.update
        self.hear(*(fetching(name, 1) for name in MACHINES))
        self.studied.clear()

    def hear(self, *reports: Report) -> None:
        self.relay.receive("c1", AgentNews(reports=reports))


def test_a_crowd_is_studied_in_turn_while_each_start_shows_its_latest_progress():
    controller = Controller()
    for beat in range(2, 12):
        controller.now = beat
        controller.hear(*(fetching(name, beat) for name in MACHINES))
        controller.relay.tick()
    assert [report.machine for report in controller.studied] == MACHINES
    assert controller.latest == {name: fetching(name, 11) for name in MACHINES}
    start = Start("s", StartSpec("a:1"), State.QUEUED, 0.0, "m0")
    controller.telemetry.start_changed(None, start, 0.0)
    progress, reason = controller.telemetry.progress(start, 99, 12.0)
    assert (progress.done_bytes, reason) == (11, None)
    assert controller.telemetry.progress(start, 99, 17.0)[1].code is Code.STALLED


@pytest.mark.parametrize(
    "report",
    [
        fetching("m0", 2, phase=Phase.VERIFYING),
        fetching("m0", 2, version="b:1"),
        fetching("m0", 2, done_bytes=1),
        fetching("m0", 2, reason=Reason(Code.ORIGIN_UNAVAILABLE, "away")),
        fetching("m0", 2, detail=FetchDetail(unreachable=(UnreachablePeer("m1", "m1:1", "refused", 0),))),
        replace(fetching("m0", 2), work=()),
        replace(fetching("m0", 2), incarnation=2),
        replace(fetching("m0", 2), slow_disk=True),
        replace(fetching("m0", 2), holdings=(Holding("s", 1, StartSpec("b:1"), (), Phase.PINNED),)),
    ],
)
def test_any_other_news_passes_the_crowd(report):
    controller = Controller()
    controller.hear(fetching("m1", 2), report)
    assert controller.studied == [report]


def test_the_bytes_from_other_sites_are_counted_all_the_same():
    controller = Controller()
    for beat in (2, 3):
        counters = dict.fromkeys(("used_bytes", "fetched_bytes", "wire_bytes", "written_bytes"), beat)
        controller.hear(replace(fetching("m0", beat), flows=(Flow("oslo", received_bytes=beat),), **counters))
    assert (controller.studied, controller.telemetry.flows.received) == ([], {"oslo": 3})


def test_an_overtaken_report_is_dropped():
    controller = Controller()
    controller.hear(fetching("m0", 3), fetching("m0", 2, done_bytes=50))
    assert (controller.studied, controller.telemetry.reports["m0"].sequence) == ([], 3)


async def test_in_a_crowd_an_agent_reports_progress_once_a_round_and_anything_else_at_once():
    clock = SimpleNamespace(awake_s=0.0, listening_s=0.0)
    sessions = agents.AgentSessions(clock, Mock(), Mock(still_s=0.0), Mock(), Mock())
    link, sent = ControllerConnection([], Mock(), Mock(), Mock(), Mock(), Random(0)), []
    link._active, link.welcomed = Mock(channel=Mock(send=sent.append)), True
    channel = Mock(send_framed=lambda framed: link._hear(msgpack.decode(framed[4:], type=Heartbeat)))
    session = sessions._sessions["m0"] = agents._Session("m0", channel)

    def beat(number: int, working: int, **work) -> None:
        clock.now = lambda: number * HEARTBEAT_S
        sessions.pace_progress(working)
        link.send(fetching("m0", number, **work))
        sessions._receive(session, link._note_beat())

    for number in range(1, 14):
        beat(number, CROWD + 1)
    beat(14, CROWD + 1, done_bytes=13)
    beat(15, CROWD)
    beat(16, CROWD)
    assert [report.sequence for report in sent] == [1, 2, 4, 8, 12, 14, 15, 16]


def reading(beat: int, **fields) -> Report:
    return replace(fetching("m0", beat, version=f"v{beat}:1", phase=Phase.VERIFYING), **fields)


def test_a_verify_costs_one_report_a_heartbeat_and_delays_nothing_else():
    outbox, answer = Outbox(), Answer(1)
    assert [sent for beat in range(1, 50) for sent in outbox.offer([reading(beat)])] == [reading(1)]
    outbox.echoed(outbox.sent, False, False)
    assert outbox.offer([]) == [reading(49)]
    assert outbox.offer([reading(50), answer]) == [reading(50), answer]
    assert outbox.offer([reading(51, slow_disk=True)]) == [reading(51, slow_disk=True)]


def test_beyond_the_window_only_the_newest_state_is_sent_and_the_inventory_first():
    outbox = Outbox()
    news = [(Inventory("m0", 1, n, (), "/w"), Report("m0", 1, n, 1, n)) for n in range(100)]
    assert sum(len(outbox.offer(pair)) for pair in news) == WINDOW
    outbox.echoed(0, False, False)
    assert outbox.offer([]) == []
    outbox.echoed(WINDOW, True, False)
    assert outbox.offer([]) == [*news[-1]]


async def test_the_other_controllers_get_only_the_reports_of_a_start_that_the_leader_acts_on():
    passed, machine = [], Machine("m0", SPEC, 1, "p")
    mesh = SimpleNamespace(name="c0", hears=bool, send_to_others=lambda news: passed.extend(news.reports))
    relay = Relay(SimpleNamespace(listening_s=0.0, monotonic=float), mesh, Telemetry())
    numbers = itertools.count()

    def report(state: State | None, phase: Phase | None, reason: Reason | None = None) -> list[Phase | None]:
        starts = (Start("s", StartSpec("a:1"), state, 0.0, "m0"),) if state else ()
        held = (Holding("s", 0, StartSpec("a:1"), (), phase, reason=reason),) if phase else ()
        relay.pass_news(
            Report("m0", 1, number := next(numbers), 1, number, held), Orders(1, number, machine, starts)
        )
        return flushed()

    def flushed() -> list[Phase | None]:
        passed.clear()
        relay._flush()
        return [each.holdings[0].phase if each.holdings else None for each in passed]

    assert report(None, None) == [None]
    life = {
        State.QUEUED: (Phase.WAITING, Phase.PINNED),
        State.PLACED: (Phase.PINNED, Phase.STARTING, Phase.READY),
        State.RUNNING: (Phase.READY,),
        State.STOPPING: (Phase.STOPPING, Phase.EXITED),
        None: (None,),
    }
    seen = [each for state, phases in life.items() for phase in phases for each in report(state, phase)]
    assert seen == [Phase.PINNED, Phase.READY, Phase.EXITED]
    relay.tick()
    assert flushed() == [None]
    assert report(State.PLACED, Phase.STARTING, Reason(Code.STALLED, "slow")) == [Phase.STARTING]
    assert report(State.RUNNING, Phase.READY) + report(State.RUNNING, Phase.STOPPING) == [
        Phase.READY,
        Phase.STOPPING,
    ]


def test_a_leader_takes_a_whole_fleets_news_a_part_at_each_step(monkeypatch):
    monkeypatch.setattr(leadership, "NEWS_A_STEP", 400)
    monkeypatch.setattr(leadership, "Scheduler", Mock())
    config = Mock(link_bytes_per_s=None, origin_bytes_per_s=None, wan_bytes_per_s=None)
    controller, heard = Controller(), []
    leader = leadership.Leadership(config, Mock(), Mock(), Mock(), Mock(), controller.telemetry, Random(0))
    controller.relay.on_news, controller.relay.on_progress = leader.hear, leader.hear_progress
    leader._term, leader.scheduler.hear = Mock(), lambda report, _: heard.append(report)
    controller.hear(*(replace(fetching(name, 2), revision=2) for name in MACHINES))
    controller.hear(latest := replace(fetching(MACHINES[-1], 3), revision=2))
    leader.scheduler.note_progress.assert_called_once_with({})
    for count in (400, 800, len(MACHINES)):
        assert [report.machine for report in heard] == MACHINES[:count]
        leader._catch_up(400)
    assert heard[-1] == latest
