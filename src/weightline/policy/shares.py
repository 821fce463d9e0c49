"""How teams share a limit, so that none can take all of it."""

from collections import Counter


def has_room(free: float, held: float, more: float = 1) -> bool:
    """A team may come to hold only as much as is free, so one gets half and a modest one finds room.

    `held` is 0 for a caller of no team.
    """
    return held + more <= free


class Shares:
    """How much of something there is, in all and by holder."""

    def __init__(self) -> None:
        self.total = 0
        self.held: Counter[str] = Counter()

    def add(self, holder: str, amount: int) -> None:
        self.total += amount
        self.held[holder] += amount
        if not self.held[holder]:
            del self.held[holder]

    def has_room(self, limit: int, team: str, more: int = 1) -> bool:
        return has_room(limit - self.total, self.held[team] if team else 0, more)
