"""Bounds the searches for better machines that one pass over a version's queued starts makes in vain."""

from collections import Counter

from msgspec import msgpack

from weightline.records.starts import Start

MOST_OF_A_KIND, MOST_IN_ALL = 16, 256


class Searches:
    """The latest starts come first, so where some have found nothing, the rest of their kind would not."""

    def __init__(self) -> None:
        self._failures = Counter[bytes]()
        self._count = 0

    def allow(self, start: Start) -> bool:
        return not self._count or (
            self._count < MOST_IN_ALL and self._failures[_kind(start)] < MOST_OF_A_KIND
        )

    def failed(self, start: Start, is_typical: bool) -> None:
        """One that `is_typical` had no limits of its own, and so settles it for all of its kind."""
        self._failures[_kind(start)] += MOST_OF_A_KIND if is_typical else 1
        self._count += 1


def _kind(start: Start) -> bytes:
    return msgpack.encode((start.spec, start.deployment))
