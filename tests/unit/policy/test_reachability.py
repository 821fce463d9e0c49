"""The notice about machines that peers cannot reach."""

from itertools import count

import pytest

from weightline.policy.telemetry import Telemetry
from weightline.records.plans import FetchDetail, StripeState, UnreachablePeer
from weightline.records.reports import CopyWork, Phase, Report

_SEQUENCE = count()
WALLED = FetchDetail(unreachable=(UnreachablePeer("b", "10.0.0.2:7410", "connecting timed out", 0),))


def hear(
    telemetry: Telemetry, machine: str, now: float, detail: FetchDetail | None = None, incarnation: int = 1
) -> None:
    work = (CopyWork("m:1", Phase.FETCHING, 0, 1, detail=detail),) if detail else ()
    telemetry.hear(Report(machine, incarnation, next(_SEQUENCE), 1, 1, work=work), now)


@pytest.fixture
def telemetry() -> Telemetry:
    telemetry = Telemetry()
    telemetry.claim("c", ["a", "b"])
    hear(telemetry, "a", -10)
    hear(telemetry, "b", -10)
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


@pytest.mark.parametrize("boots_at", [None, 8, 12])
def test_a_restarted_controller_blames_no_machine_that_was_still_booting(boots_at: float | None) -> None:
    telemetry = Telemetry()
    hear(telemetry, "a", 0)
    hear(telemetry, "a", 10, WALLED)
    if boots_at:
        hear(telemetry, "b", boots_at)
    assert not telemetry.notices(30)


def test_a_failure_from_before_a_boot_does_not_count_however_late_it_is_reported() -> None:
    telemetry = Telemetry()
    hear(telemetry, "a", 0)
    hear(telemetry, "b", 10)
    hear(telemetry, "a", 30, FetchDetail(unreachable=(UnreachablePeer("b", "h:1", "refused", 22),)))
    assert not telemetry.notices(30)


def test_a_whole_fleet_makes_one_short_notice(telemetry: Telemetry) -> None:
    for n in range(999):
        hear(telemetry, f"m{n}", -10)
    hear(
        telemetry,
        "a",
        2,
        FetchDetail(unreachable=tuple(UnreachablePeer(f"m{n}", "h:1", "x", 0) for n in range(999))),
    )
    [notice] = telemetry.notices(2)
    assert "and 995 more" in notice and len(notice) < 400


@pytest.mark.parametrize(
    ("pairs", "beginning"),
    [
        (["ab"], "a cannot reach b at"),
        (["ab", "ac"], "a cannot reach b at h:1 (x), c at"),
        (["ab", "cb"], "peers cannot reach b at h:1 (x), so"),
        (
            ["ac", "ad", "ae", "bc", "bd", "be"],
            "a cannot reach c at h:1 (x), d at h:1 (x), e at h:1 (x); b cannot",
        ),
    ],
)
def test_it_is_put_down_to_the_end_that_fails_with_more_machines(pairs: list[str], beginning: str) -> None:
    telemetry = Telemetry()
    for machine in "abcde":
        hear(telemetry, machine, -10)
    for by, peer in pairs:
        hear(telemetry, by, 1, FetchDetail(unreachable=(UnreachablePeer(peer, "h:1", "x", 0),)))
    [notice] = telemetry.notices(2)
    assert notice.startswith(beginning)
