"""The time by which a machine must be empty, and when each step towards that is due."""

from weightline.records.base import Data

MAX_WITHIN_S = 30 * 86_400.0
DRAIN_DEADLINE = "drain_deadline"
"""The cause of a server's end, if its agent could wait no longer for the order to stop it."""
KILL_S = 1.0
"""This long before the deadline, whatever is left of a server is killed."""
MOST_EXIT_S = 30.0


class Deadline(Data):
    id: str
    at: float
    """By the clock of whoever holds it. Between an agent and a controller, it is in seconds from now."""
    within_s: float
    """How much notice was given."""

    def shifted(self, seconds: float) -> "Deadline":
        return Deadline(self.id, self.at + seconds, self.within_s)

    def seen_from(self, now: float) -> "Deadline":
        """In seconds from now. However far two clocks are apart, that is never more than was given."""
        return Deadline(self.id, min(self.at - now, self.within_s), self.within_s)

    def sigterm_s(self, rank: int) -> float:
        """How long before it a server gets SIGTERM at the latest. Rank 0 needs its peers to finish."""
        return KILL_S + min(self.within_s / 4, MOST_EXIT_S) / (2 if rank else 1)
