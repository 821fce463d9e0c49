"""Records on which the scheduler itself fails. Each is set aside, so that it cannot stop every leader.

A failure still ends the term, since what was decided before it may be half done and must not be committed.
"""

from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

SET_ASIDE_S = 600.0
"""Each new try may cost a change of leader."""
MOST_RECORDS = 5
"""A part of the work that fails on so many records is set aside whole."""
PART = "its work on"
Key = tuple[str, str]


class Defects:
    """One failure may come of the scheduler's memory, which is then rebuilt. A second sets a record aside."""

    def __init__(self, working_s: Callable[[], float]) -> None:
        self._working_s = working_s
        self._failed: dict[Key, set[Key]] = {}
        """With what the failure was traced to, which is itself or something within it."""
        self._aside_since: dict[Key, float] = {}
        self._traced: tuple[Exception, Key] | None = None

    def continue_from(self, earlier: "Defects") -> None:
        self._failed = earlier._failed
        self._aside_since = dict.fromkeys(earlier._aside_since, self._working_s())

    def attend(self, kind: str, name: str, work: Callable[[T], object], subject: T) -> bool:
        """Does the work unless the record is set aside, and says whether it did."""
        if self._aside_since and (kind, name) in self._aside_since:
            return False
        try:
            work(subject)
        except Exception as error:
            self._note(error, (kind, name))
            raise
        return True

    def attend_part(self, name: str, work: Callable[[], object]) -> None:
        """For work whose delay costs only time. It answers for the failures that no record does."""
        self.attend(PART, name, lambda _: work(), None)

    def is_aside(self, kind: str, name: str) -> bool:
        return (kind, name) in self._aside_since

    def _note(self, error: Exception, key: Key) -> None:
        if self._traced is None or self._traced[0] is not error:
            self._traced = error, key
        culprit, earlier = self._traced[1], self._failed.setdefault(key, set())
        is_again = culprit == key and key in earlier
        earlier.add(culprit)
        if is_again or (key[0] == PART and len(earlier) >= MOST_RECORDS):
            self._aside_since[key] = self._working_s()

    def retry(self, kind: str, name: str) -> None:
        self._aside_since.pop((kind, name), None)

    def take_due(self) -> list[Key]:
        """The kind and name of those that are now to be tried again."""
        due = [
            key for key, since_s in self._aside_since.items() if self._working_s() - since_s >= SET_ASIDE_S
        ]
        for key in due:
            self.retry(*key)
        return due

    def notices(self) -> list[str]:
        names = [f"{kind} {name}" for kind, name in self._aside_since]
        named = ", ".join(names[:10]) + (" and more" if names[10:] else "")
        return [f"the scheduler fails on {named}, and passes over that for now; see its log"] * bool(names)
