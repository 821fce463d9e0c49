import pytest

from weightline.policy.telemetry import FAILOVER_S, RECONNECT_S, Telemetry
from weightline.records.reasons import Code
from weightline.records.reports import CopyWork, Holding, Phase, Presence, Report
from weightline.records.starts import Start, StartSpec, State


def connected() -> Telemetry:
    telemetry = Telemetry()
    for controller in ("c0", "c1"):
        telemetry.set_relaying(controller, True, 0)
    telemetry.claim("c0", ["m0"])
    return telemetry


def fetching(sequence: int, done_bytes: int) -> Report:
    return Report("m0", 1, sequence, 1, 1, work=(CopyWork("a:1", Phase.FETCHING, done_bytes, 100, 10),))


def test_a_quiet_controller_makes_its_machines_unknown_and_only_later_silent():
    telemetry = connected()
    telemetry.set_relaying("c0", False, 10)
    telemetry.tick(10 + FAILOVER_S - 0.1)
    assert telemetry.presence("m0") is Presence.UNKNOWN
    telemetry.tick(10 + FAILOVER_S)
    assert telemetry.presence("m0") is Presence.SILENT


def test_one_controller_cannot_silence_a_machine_that_another_hears():
    telemetry = connected()
    telemetry.claim("c1", ["m0"])
    telemetry.release("c0", ["m0"], silent_at=0)
    telemetry.tick(100)
    assert (telemetry.presence("m0"), telemetry.homes("m0")) == (Presence.HEARD, ["c1"])


def test_reconnecting_in_time_calls_off_the_silence():
    telemetry = connected()
    telemetry.release("c0", ["m0"], silent_at=RECONNECT_S)
    telemetry.claim("c1", ["m0"])
    telemetry.tick(100)
    assert telemetry.presence("m0") is Presence.HEARD


def test_an_overtaken_report_is_dropped():
    telemetry = connected()
    assert telemetry.hear(fetching(2, 50), 0)
    assert not telemetry.hear(fetching(1, 10), 0)
    assert telemetry.reports["m0"].sequence == 2


def test_a_start_that_stands_still_gets_a_reason_even_if_reports_keep_coming():
    telemetry = connected()
    start = Start("s", StartSpec("a:1"), State.QUEUED, 0, "m0", 1)
    telemetry.start_changed(None, start, 0)
    telemetry.hear(fetching(1, 50), 20)
    progress, reason = telemetry.progress(start, 100, 21)
    assert (progress.done_bytes, progress.eta_s, reason) == (50, 5, None)
    telemetry.hear(fetching(2, 50), 27)
    assert telemetry.progress(start, 100, 28)[1].code is Code.STALLED


@pytest.mark.parametrize("phase", [Phase.WAITING, Phase.PINNED])
def test_a_long_fetch_that_has_just_ended_is_not_called_stalled(phase: Phase):
    telemetry = connected()
    start = Start("s", StartSpec("a:1"), State.QUEUED, 0, "m0", 1)
    held, other = (Holding("s", 1, start.spec, (0,), phase),), (CopyWork("b:1", Phase.FETCHING, 1, 100, 10),)
    telemetry.start_changed(None, start, 0)
    telemetry.hear(fetching(1, 90), 60)
    telemetry.hear(Report("m0", 1, 2, 1, 1, holdings=held, work=other), 61)
    assert telemetry.progress(start, 100, 61)[1] is None
    telemetry.hear(Report("m0", 1, 3, 1, 1, holdings=held), 69)
    assert telemetry.progress(start, 100, 70)[1].code is Code.STALLED


def test_an_agent_that_is_hung_up_on_just_after_an_outage_has_the_longer_time_to_return():
    telemetry = connected()
    telemetry.set_deaf(True, 10)
    telemetry.set_deaf(False, 10.1)
    telemetry.release("c0", ["m0"], silent_at=10.1 + RECONNECT_S)
    telemetry.tick(10 + FAILOVER_S - 0.1)
    assert telemetry.presence("m0") is Presence.UNKNOWN
    telemetry.tick(10 + FAILOVER_S)
    assert telemetry.presence("m0") is Presence.SILENT


def silent_at(arrivals_a_tick: int, ticks: int) -> dict[str, float]:
    """When each machine is called silent, if after an outage so many show up each tenth of a second."""
    times: dict[str, float] = {}
    telemetry, names = connected(), [f"n{number}" for number in range(arrivals_a_tick * ticks)]
    for name in (*names, "gone"):
        telemetry.expect(name, 0)
    telemetry.set_deaf(True, 0)
    telemetry.set_deaf(False, 0)
    for tick in range(ticks + 50):
        telemetry.claim("c1", names[arrivals_a_tick * tick :][:arrivals_a_tick])
        if tick == 50:
            telemetry.release("c0", ["m0"], silent_at=5)
        telemetry.tick(tick / 10)
        silent = (each for each in (*names, "gone", "m0") if telemetry.presence(each) is Presence.SILENT)
        times = dict.fromkeys(silent, tick / 10) | times
    return times


def test_a_fleet_that_is_still_streaming_back_after_an_outage_is_not_called_silent():
    times = silent_at(arrivals_a_tick=10, ticks=100)
    assert times.keys() == {"gone", "m0"} and times["m0"] == 5 and 10 < times["gone"] <= 13


def test_a_trickle_of_machines_does_not_put_off_the_judgement_of_the_rest():
    assert silent_at(arrivals_a_tick=1, ticks=100)["gone"] <= FAILOVER_S + 0.1


def test_a_long_stream_of_returns_puts_off_the_judgement_only_so_long():
    telemetry, names = connected(), [f"n{number}" for number in range(2400)]
    for name in (*names, "gone"):
        telemetry.expect(name, 0)
    telemetry.set_deaf(True, 0)
    telemetry.set_deaf(False, 0)
    for tick in range(121):
        telemetry.claim("c1", names[6 * tick :][:6])
        telemetry.tick(tick / 10)
    assert telemetry.presence("gone") is Presence.SILENT


@pytest.mark.parametrize("after_an_outage", [False, True])
def test_machines_in_line_are_not_silent_however_long_it_is_and_one_that_is_gone_is(after_an_outage):
    telemetry, names = connected(), [f"n{number}" for number in range(100)]
    for name in (*names, "gone", "leaves"):
        telemetry.expect(name, 0)
    telemetry.set_deaf(after_an_outage, 0)
    telemetry.set_deaf(False, 0)
    times: dict[str, float] = {}
    for tick in range(600):
        telemetry.hear_in_line(names + ["leaves"] * (tick <= 200), tick / 10)
        telemetry.tick(tick / 10)
        silent = (each for each in (*names, "gone", "leaves") if telemetry.presence(each) is Presence.SILENT)
        times = dict.fromkeys(silent, tick / 10) | times
    assert times == {"gone": FAILOVER_S, "leaves": 20 + FAILOVER_S}


def test_a_machine_that_has_left_the_line_is_judged_as_any_other():
    telemetry = connected()
    telemetry.hear_in_line(["new"], 0)
    telemetry.expect("new", 0)
    telemetry.claim("c0", ["new"])
    telemetry.hear_in_line(["new"], 0)
    telemetry.release("c0", ["new"], silent_at=1)
    telemetry.tick(1)
    assert telemetry.presence("new") is Presence.SILENT
