"""What this machine has received from other sites, and sent to them."""

import threading
from collections.abc import Callable

from weightline.records.crossings import Flow


class Tally:
    """Any thread may use it."""

    def __init__(self) -> None:
        self._bytes: dict[str, list[int]] = {}
        self._lock = threading.Lock()

    def counter(self, site: str, *, sends: bool) -> Callable[[int, int], None]:
        """For a bond's `on_bytes`. Weights go only one way on it, and the other way is not counted."""
        return lambda received, sent: self._add(site, 0 if sends else received, sent if sends else 0)

    def _add(self, site: str, received_bytes: int, sent_bytes: int) -> None:
        with self._lock:
            counts = self._bytes.setdefault(site, [0, 0])
            counts[0] += received_bytes
            counts[1] += sent_bytes

    def flows(self) -> tuple[Flow, ...]:
        with self._lock:
            return tuple(Flow(site, *counts) for site, counts in self._bytes.items() if any(counts))
