"""Versions that share a slow origin arrive one after another, and the last no later for it."""

import math
from collections import defaultdict

import pytest

from weightline.policy.fanout.origin_turns import Cold, OriginTurns
from weightline.policy.sites.origin_order import OriginOrder, origin_needs

LINK, STEP_S = 1000, 0.5
TOLD = {"both": (LINK, LINK), "the link": (LINK, None), "the origin": (None, LINK), "nothing": (None, None)}


def arrivals(turns: OriginTurns, wanted: list[Cold], origin: float, stream: float = LINK) -> dict[str, float]:
    left, arrived, now_s = {each.version: each for each in wanted}, {}, 0.0
    while left:
        reading = left.keys() - turns.review(list(left.values()), now_s).keys()
        now_s, rate = now_s + STEP_S, min(stream, origin / max(len(reading), 1))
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


class Sites:
    """Each needs one of the versions, and hears of the others' needs a second late."""

    def __init__(self, link: float = LINK) -> None:
        self._link, self._orders, self._said = link, defaultdict(OriginOrder), [{}, {}]
        self.waited = set()

    def review(self, wanted: list[Cold], now_s: float) -> dict[str, str]:
        self._said.append({each.version: origin_needs([each], self._link) for each in wanted})
        heard, behind = self._said.pop(0), {}
        for each in wanted:
            others = [needs for site, needs in heard.items() if site != each.version]
            behind |= self._orders[each.version].review([each], others, now_s)
        self.waited |= behind.keys()
        return behind


@pytest.mark.parametrize("link", [LINK, math.inf])
def test_the_highest_priority_goes_first_even_if_another_site_needs_it(link):
    arrived = arrivals(Sites(link), [cold("high", 1, 40), cold("low", 0, 30)], origin=LINK)
    assert arrived["high"] < 44 and arrived["low"] < 72


@pytest.mark.parametrize("links", [1, 2, 4])
def test_many_sites_recover_in_order_and_keep_the_origin_busy(links):
    arrived = arrivals(Sites(), [cold(f"p{n}", -n, 60) for n in range(8)], origin=links * LINK)
    assert arrived["p0"] < 75 and max(arrived.values()) < 1.1 * 8 * 60 / links
    assert all(arrived[f"p{n}"] < arrived[f"p{n + links}"] - 20 for n in range(8 - links))


def test_no_site_waits_for_another_while_the_origin_has_room_for_both():
    arrivals(sites := Sites(), [cold("high", 1, 60), cold("low", 0, 60)], origin=2 * LINK)
    assert not sites.waited


def test_a_site_waits_only_briefly_for_one_that_is_slow_by_itself():
    arrived = arrivals(Sites(), [cold("high", 1, 60), cold("low", 0, 30)], 100 * LINK, stream=LINK / 2)
    assert arrived["low"] < 60 + 5


@pytest.mark.parametrize("other", [cold("other", 1, 30), cold("other", 0, 30, may_wait=False)])
def test_an_equal_or_a_callers_version_never_waits_for_another_site(other):
    arrivals(sites := Sites(), [cold("high", 1, 40), other], origin=LINK)
    assert not sites.waited
