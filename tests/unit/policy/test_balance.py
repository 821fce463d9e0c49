"""Sharing the agents among the controllers."""

from hypothesis import example, given
from hypothesis import strategies as st

from weightline.policy.balance import LARGE_FLEET, surplus_of


def settle(agents: dict[str, int], leader: str) -> int:
    """Lets every controller hand on at the same moment, again and again. Returns how many agents moved."""
    machines, moved = sum(agents.values()), 0
    while moves := [
        (name, min(count, 20), taker)
        for name in agents
        for count, taker in [surplus_of(name, agents, leader, machines)]
        if count
    ]:
        for giver, count, taker in moves:
            agents[giver] -= count
            agents[taker] += count
            moved += count
        assert moved <= 2 * machines, "agents go round in circles"
    return moved


@given(st.lists(st.integers(0, 40) | st.integers(0, 4_000), min_size=1, max_size=7))
@example([0, 0, 0, 0, 16])
def test_any_spread_comes_to_rest_with_no_controller_far_below_its_share(counts):
    agents = {f"c{number}": count for number, count in enumerate(counts)}
    settle(agents, "c0")
    if sum(counts) >= LARGE_FLEET and len(counts) > 2:
        assert agents.pop("c0") == 0
    assert min(agents.values()) >= 0.95 * (sum(counts) // len(agents)) - 2


def test_the_spread_that_chance_gives_is_left_alone():
    assert settle({"c0": 322, "c1": 345, "c2": 333}, "c0") == 0


def test_a_leader_with_one_follower_keeps_its_half():
    assert settle({"c0": 5_000, "c1": 5_000}, "c0") == 0
