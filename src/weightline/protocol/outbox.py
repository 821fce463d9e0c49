"""Which of an agent's messages go to its controller now, and which wait to be replaced by newer ones."""

from collections.abc import Iterable

from weightline.policy.progress import has_only_advanced, has_only_read
from weightline.protocol.messages import FromAgent
from weightline.records.machines import Inventory
from weightline.records.reports import Report

WINDOW = 8
"""So many reports and inventories may be on their way. It bounds what a heartbeat can be queued behind."""


class Outbox:
    """One for each connection. The echo of a heartbeat confirms all that was sent before it."""

    def __init__(self) -> None:
        self.sent = 0
        self._confirmed = 0
        self._hushed = False
        self._inventory: Inventory | None = None
        self._report: Report | None = None
        self._is_pressing = False
        self._reported: Report | None = None
        """The last that was sent, if that was since the last echo, or in a crowd, in this round."""

    @property
    def is_full(self) -> bool:
        return self.sent - self._confirmed >= WINDOW

    def offer(self, messages: Iterable[FromAgent]) -> list[FromAgent]:
        """Returns what to send. No other kind of message waits, or overtakes a report."""
        due: list[FromAgent] = []
        for message in messages:
            if isinstance(message, Inventory):
                self._inventory, self._is_pressing = message, True
            elif isinstance(message, Report):
                self._is_pressing = self._is_pressing or not self._can_wait(message)
                self._report = message
            else:
                due += (*self._take(), message)
        return due + self._take() if self._is_pressing and not self.is_full else due

    def echoed(self, sent: int, hush: bool, new_round: bool) -> None:
        """`sent` is as it was when the heartbeat left. Call `offer` next."""
        self._confirmed, self._hushed = max(sent, self._confirmed), hush
        if new_round or not hush:
            self._reported, self._is_pressing = None, bool(self._report or self._inventory)

    def clear(self) -> None:
        """After a Welcome, the agent says everything again."""
        self._inventory = self._report = self._reported = None
        self._is_pressing = False

    def _can_wait(self, report: Report) -> bool:
        if self._reported is None:
            return False
        last = self._report or self._reported
        return has_only_read(last, report) or (self._hushed and has_only_advanced(last, report))

    def _take(self) -> list[FromAgent]:
        due: list[FromAgent] = [each for each in (self._inventory, self._report) if each]
        self.sent += len(due)
        self._reported = self._report or self._reported
        self._inventory, self._report, self._is_pressing = None, None, False
        return due
