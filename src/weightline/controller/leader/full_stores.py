"""Sparing the reads for copies that a store would only refuse, as when it is full."""

from collections import defaultdict
from collections.abc import Callable

MOST_REFUSED = 16
BACK_OFF_S = 1.0, 60.0


class FullStores:
    """A store that has refused many versions in a row is offered one now and then, until it takes one."""

    def __init__(self, monotonic: Callable[[], float]) -> None:
        self._monotonic = monotonic
        self._refused = defaultdict[str, set[str]](set)
        """By the store's id, as are the others."""
        self._try_at: dict[str, float] = {}
        self._wait_s: dict[str, float] = {}
        self._held_back = defaultdict[str, dict[str, None]](dict)

    def may_try(self, store: str, version: str) -> bool:
        """If not, `due` gives the version back later."""
        if len(self._refused[store]) >= MOST_REFUSED:
            if self._monotonic() < self._try_at[store]:
                self._held_back[store][version] = None
                return False
            self._wait_s[store] = min(2 * self._wait_s[store], BACK_OFF_S[1])
            self._try_at[store] = self._monotonic() + self._wait_s[store]
        return True

    def note_refused(self, store: str, version: str) -> None:
        self._refused[store].add(version)
        self._try_at[store] = self._monotonic() + self._wait_s.setdefault(store, BACK_OFF_S[0])

    def note_taken(self, store: str) -> None:
        self._refused[store].clear()
        self._wait_s.pop(store, None)

    def due(self) -> list[str]:
        """They take turns, since a store that is nearly full may take the smaller ones."""
        due: list[str] = []
        for store, versions in self._held_back.items():
            if len(self._refused[store]) < MOST_REFUSED:
                due += versions
                versions.clear()
            elif versions and self._monotonic() >= self._try_at[store]:
                due.append(first := next(iter(versions)))
                del versions[first]
        return due
