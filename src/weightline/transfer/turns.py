"""Which of an agent's connections may hold chunks in memory to send them, when more want to than fit."""

import threading
from collections import Counter, deque


class Turns:
    """A connection keeps its turn until another waits for one. Safe across threads."""

    def __init__(self, count: int) -> None:
        self._free = count
        self._held = Counter[str]()
        self._lines: dict[str, deque[threading.Event]] = {}
        """By peer, with the one that was served last at the end."""
        self._lock = threading.Lock()

    @property
    def are_wanted(self) -> bool:
        return bool(self._lines)

    def ask(self, peer: str) -> threading.Event:
        """The event is set once it has its turn. Hand it back, whether or not it has been set."""
        with self._lock:
            self._lines.setdefault(peer, deque()).append(turn := threading.Event())
            self._deal()
        return turn

    def hand_back(self, peer: str, turn: threading.Event) -> None:
        with self._lock:
            if turn.is_set():
                self._free += 1
                self._held -= Counter([peer])
            else:
                self._lines[peer].remove(turn)
                if not self._lines[peer]:
                    del self._lines[peer]
            self._deal()

    def _deal(self) -> None:
        """To the peer that has the fewest, so that every fetch advances all the time."""
        while self._free and self._lines:
            line = self._lines.pop(peer := min(self._lines, key=self._held.__getitem__))
            self._free -= 1
            self._held[peer] += 1
            line.popleft().set()
            if line:
                self._lines[peer] = line
