"""The notice about machines that peers cannot reach."""

from itertools import count

import pytest

from weightline.policy.telemetry import Telemetry
from weightline.records.plans import FetchDetail, StripeState, UnreachablePeer
from weightline.records.reports import CopyWork, Phase, Report

_SEQUENCE = count()
WALLED = FetchDetail(unreachable=(UnreachablePeer("b", "10.0.0.2:7410", "connecting timed out"),))


def hear(
    telemetry: Telemetry, machine: str, now: float, detail: FetchDetail | None = None, incarnation: int = 1
) -> None:
    work = (CopyWork("m:1", Phase.FETCHING, 0, 1, detail=detail),) if detail else ()
    telemetry.hear(Report(machine, incarnation, next(_SEQUENCE), 1, 1, work=work), now)


@pytest.fixture
def telemetry() -> Telemetry:
    telemetry = Telemetry()
    telemetry.claim("c", ["a", "b"])
    hear(telemetry, "a", 0)
    hear(telemetry, "b", 0)
    hear(telemetry, "a", 1, WALLED)
    return telemetry


def test_it_names_the_machine_and_outlasts_the_fetch_for_a_while(telemetry: Telemetry) -> None:
    hear(telemetry, "a", 2)
    [notice] = telemetry.notices(300)
    assert "b at 10.0.0.2:7410 (connecting timed out)" in notice
    assert not telemetry.notices(700)


def test_it_ends_once_the_machine_is_read_from(telemetry: Telemetry) -> None:
    hear(telemetry, "a", 2, FetchDetail(("b",), (StripeState(5, "b", 1000),)))
    assert not telemetry.notices(2)


@pytest.mark.parametrize("machine", ["a", "b"])
@pytest.mark.parametrize("away", ["silent", "restarted"])
def test_a_machine_that_was_away_is_no_firewall(telemetry: Telemetry, machine: str, away: str) -> None:
    if away == "silent":
        telemetry.release("c", [machine], 2)
        telemetry.tick(2)
        assert not telemetry.notices(2)
    hear(telemetry, machine, 3, incarnation=1 + (away == "restarted"))
    hear(telemetry, "a", 4, WALLED, 2)
    assert not telemetry.notices(20)
    hear(telemetry, "a", 60, WALLED, 2)
    assert telemetry.notices(60)


def test_a_whole_fleet_makes_one_short_notice(telemetry: Telemetry) -> None:
    hear(
        telemetry,
        "a",
        2,
        FetchDetail(unreachable=tuple(UnreachablePeer(f"m{n}", "h:1", "x") for n in range(999))),
    )
    [notice] = telemetry.notices(2)
    assert "and 995 more" in notice and len(notice) < 400
