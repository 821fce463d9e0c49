"""When the waits of an `update` end, for both players."""

from collections.abc import Iterator, Mapping
from typing import Generic, TypeVar

from weightline.lab.workloads.model import UpdateEvent

T = TypeVar("T")


class UpdateWaits(Generic[T]):
    """One deployment's. A wait ends when one more replica serves that version, or a later update's."""

    def __init__(self) -> None:
        self._updates: list[tuple[UpdateEvent, list[T], set[str]]] = []

    def add(self, event: UpdateEvent, waits: list[T]) -> None:
        self._updates.append((event, list(waits), set()))
        self._updates.sort(key=lambda each: each[0].at_s)

    def is_superseded(self, event: UpdateEvent) -> bool:
        return any(other.at_s > event.at_s for other, _, _ in self._updates)

    @property
    def open(self) -> list[T]:
        return [wait for _, waits, _ in self._updates for wait in waits]

    def ended_by(self, serving: Mapping[str, str]) -> Iterator[tuple[T, str]]:
        """Takes each serving replica's version, and gives each wait that ends with its replica."""
        versions = set()
        for event, waits, counted in reversed(self._updates):
            versions.add(event.version)
            for replica, version in serving.items() if waits else ():
                if waits and version in versions and replica not in counted:
                    counted.add(replica)
                    yield waits.pop(), replica
