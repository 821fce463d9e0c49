"""Keeps a call that has been given up from undoing a later one."""

import random
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from weightline.records.reasons import Code, WeightlineError

_UNKNOWN = (Code.CATALOG_UNAVAILABLE, Code.ORIGIN_UNAVAILABLE, Code.INTERNAL)
_VOIDED = (Code.UNKNOWN_DEPLOYMENT, Code.KEY_CONFLICT)


class GivenUp:
    """The keys of calls that a proxy or a paused controller may still deliver. Thread-safe."""

    def __init__(self, void: Callable[[str], object]) -> None:
        """`void` deletes a deployment that cannot exist, under the key that it is given."""
        self._void = void
        self._keys: list[str] = []
        self._lock = threading.Lock()

    @contextmanager
    def watching(self, key: str) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            if not isinstance(error, WeightlineError) or error.reason.code in _UNKNOWN:
                with self._lock:
                    self._keys.append(key)
            raise

    def settle(self) -> None:
        """Returns once each of those calls has landed or never can, since its key is used up."""
        while key := self._any():
            try:
                self._void(key)
            except WeightlineError as error:
                # A token that may not do this could not make the call itself either.
                if error.reason.code not in (*_VOIDED, Code.FORBIDDEN):
                    raise
            with self._lock:
                self._keys = [other for other in self._keys if other != key]

    def _any(self) -> str | None:
        """At random, so that threads share the work."""
        with self._lock:
            return random.choice(self._keys) if self._keys else None
