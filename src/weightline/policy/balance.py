"""How many agents each controller should serve, and whether the leader should serve clients."""

from collections.abc import Mapping

LARGE_FLEET = 1_500
"""From here on the leader hands on its agents and clients, because deciding needs its core."""
SLACK_SHARE = 0.05
SLACK_AGENTS = 2


def spares_leader(machines: int, controllers: int) -> bool:
    """With one follower left, that one would have the whole fleet, and the next fault would move it all."""
    return machines >= LARGE_FLEET and controllers > 2


def surplus_of(controller: str, agents: Mapping[str, int], leader: str, machines: int) -> tuple[int, str]:
    """How many agents it should hand on, and to whom. `agents` has every controller that can take some."""
    spared = leader if spares_leader(machines, len(agents)) else None
    takers = {name: count for name, count in agents.items() if name != spared}
    emptiest = min(takers, key=takers.__getitem__)
    if controller == spared:
        return agents[controller], emptiest
    share = sum(agents.values()) // len(takers)
    if takers[emptiest] >= share - SLACK_AGENTS - SLACK_SHARE * share:
        return 0, emptiest
    return max(0, min(agents[controller] - share, share - takers[emptiest])), emptiest
