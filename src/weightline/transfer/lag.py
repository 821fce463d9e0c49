"""Noticing work that goes far slower than it could. Pure."""


class Lag:
    """How many seconds some work has fallen behind a required rate. Being ahead earns no credit.

    So a slowdown shows equally soon at any point of a transfer, whether bytes trickle or come in rare bursts.
    """

    def __init__(self) -> None:
        self.behind_s = 0.0
        self.on_time_s = 0.0
        """For how long it has not been far behind."""
        self.span_s = 0.0
        self.bytes = 0
        """The time taken (`span_s`) and the bytes moved since it was last on time."""

    @property
    def bytes_per_s(self) -> float:
        return self.bytes / self.span_s if self.span_s else 0.0

    def add(self, count: int, took_s: float, excused_s: float, required_bytes_per_s: float) -> None:
        self.behind_s = max(self.behind_s + took_s - excused_s - count / required_bytes_per_s, 0.0)
        if self.behind_s:
            self.span_s += took_s
            self.bytes += count
        else:
            self.on_time_s += self.span_s + took_s if count else 0.0
            self.span_s, self.bytes = 0.0, 0
