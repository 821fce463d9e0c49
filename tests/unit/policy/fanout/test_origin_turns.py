"""Versions that share a slow origin arrive one after another, and the last no later for it."""

import pytest

from weightline.policy.fanout.origin_turns import Cold, OriginTurns

LINK, STEP_S = 1000, 0.5
TOLD = {"both": (LINK, LINK), "the link": (LINK, None), "the origin": (None, LINK), "nothing": (None, None)}


def arrivals(turns: OriginTurns, wanted: list[Cold], origin: float, stream: float = LINK) -> dict[str, float]:
    left, arrived, now_s = {each.version: each for each in wanted}, {}, 0.0
    while left:
        reading = left.keys() - turns.review(list(left.values()), now_s).keys()
        now_s, rate = now_s + STEP_S, min(stream, origin / len(reading))
        for name, each in list(left.items()):
            own = rate * (name in reading)
            left[name] = each._replace(lacking_bytes=each.lacking_bytes - own * STEP_S, bytes_per_s=own)
            if left[name].lacking_bytes <= 0:
                arrived[left.pop(name).version] = now_s
    return arrived


def cold(name: str, priority: int = 0, seconds: int = 30, may_wait: bool = True) -> Cold:
    return Cold(name, priority, may_wait, 1, seconds * LINK, 0.0)


@pytest.mark.parametrize("told", TOLD)
def test_the_highest_priority_goes_first_and_then_the_smallest(told):
    wanted = [cold("a", 0, 40), cold("b", 0, 20), cold("c", 2), cold("d", 1)]
    arrived = arrivals(OriginTurns(*TOLD[told]), wanted, origin=LINK)
    assert arrived == pytest.approx({"c": 30, "d": 60, "b": 80, "a": 120}, abs=3)


@pytest.mark.parametrize("told", ["the link", "nothing"])
@pytest.mark.parametrize("stream", [LINK, LINK / 3])
def test_an_origin_that_has_room_for_all_is_not_left_idle(told, stream):
    arrived = arrivals(OriginTurns(*TOLD[told]), [cold(name) for name in "abcdef"], 100 * LINK, stream)
    assert max(arrived.values()) <= 30 * LINK / stream + 7


def test_a_version_that_a_caller_waits_for_never_stands_still():
    wanted = [cold("a", 1, 100), cold("plain", 0, 10, may_wait=False)]
    assert arrivals(OriginTurns(LINK, LINK), wanted, origin=LINK)["plain"] == 20


def test_the_highest_priority_goes_first_in_a_short_recovery_with_no_rates_given():
    arrived = arrivals(OriginTurns(None, None), [cold("high", 1, 20), cold("low", 0, 10)], origin=LINK)
    assert arrived["high"] < arrived["low"]


class TwoSites:
    """Each needs one of the versions."""

    def __init__(self) -> None:
        self._sites = {name: OriginTurns(LINK, LINK) for name in ("high", "low")}

    def review(self, wanted: list[Cold], now_s: float) -> dict[str, str]:
        return dict(
            pair for each in wanted for pair in self._sites[each.version].review([each], now_s).items()
        )


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a site orders only what it needs itself")
def test_the_highest_priority_goes_first_even_if_another_site_needs_it():
    arrived = arrivals(TwoSites(), [cold("high", 1, 40), cold("low", 0, 30)], origin=LINK)
    assert arrived["high"] < arrived["low"]
