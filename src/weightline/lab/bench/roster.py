"""The replicas that a player has asked for and still follows."""

import threading
from collections import Counter, defaultdict
from heapq import heappop, heappush

from weightline.lab.bench.replicas import PlayedReplica

Key = tuple[str, str]
"""A start's site and id."""


class Roster:
    """Safe across threads. No call that an event makes goes through the replicas of other labels."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._unsettled: dict[Key, PlayedReplica] = {}
        self._held: dict[Key, PlayedReplica] = {}
        self._by_label: defaultdict[str | None, dict[Key, PlayedReplica]] = defaultdict(dict)
        self._ends: list[tuple[float, Key]] = []
        self._coming: Counter[str | None] = Counter()
        """By label: the requests under way, and the unsettled replicas."""

    def count_request(self, label: str | None, step: int) -> None:
        with self._lock:
            self._coming[label] += step

    def is_coming(self, label: str) -> bool:
        """Ask this before `held`, since a replica is held before it ceases to be coming."""
        return self._coming[label] > 0

    def unsettled(self) -> list[PlayedReplica]:
        return list(self._unsettled.values())

    def held(self, label: str | None = None) -> list[PlayedReplica]:
        """Those that run. By default, of all labels."""
        return list((self._held if label is None else self._by_label[label]).values())

    def add(self, key: Key, replica: PlayedReplica) -> None:
        with self._lock:
            self._unsettled[key] = replica
            self._coming[replica.event.label] += 1

    def unsettled_one(self, key: Key) -> PlayedReplica | None:
        return self._unsettled.get(key)

    def settle(self, key: Key) -> None:
        """It is held from now on if it has become ready."""
        with self._lock:
            replica = self._unsettled[key]
            if replica.ready_s is not None:
                self._held[key] = self._by_label[replica.event.label][key] = replica
                heappush(self._ends, (replica.until_s, key))
            del self._unsettled[key]
            self._coming[replica.event.label] -= 1

    def release(self, key: Key) -> PlayedReplica | None:
        """Returns it if it was held."""
        with self._lock:
            if replica := self._held.pop(key, None):
                del self._by_label[replica.event.label][key]
        return replica

    def release_until(self, until_s: float) -> dict[str, list[str]]:
        """Gives up the replicas whose holds end by then. Returns their ids by site."""
        keys, due = [], defaultdict(list)
        with self._lock:
            while self._ends and self._ends[0][0] <= until_s:
                keys.append(heappop(self._ends)[1])
        for site, start_id in filter(self.release, keys):
            due[site].append(start_id)
        return due
