"""Keeps a call that has been given up from undoing a later one."""

import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import TypeVar

from weightline.records import keys
from weightline.records.reasons import Code, WeightlineError

T = TypeVar("T")

_CLOCK_CORRECTIONS = 2
_LEAST_TRY_S = 1.0
_SURELY_VOID_S = 60.0
"""Starts pile up in an outage, so their keys are dropped this long after their time."""
MAY_HAVE_LANDED = (Code.CATALOG_UNAVAILABLE, Code.ORIGIN_UNAVAILABLE, Code.INTERNAL)
_VOIDED = (Code.UNKNOWN_DEPLOYMENT, Code.KEY_CONFLICT)


class GivenUp:
    """The keys of calls that a proxy or a paused controller may still deliver. Thread-safe."""

    def __init__(self, void: Callable[[str], object]) -> None:
        """`void` deletes a deployment that cannot exist, under the key that it is given."""
        self._void = void
        self._keys: dict[str, bool] = {}
        """Whether each is that of a start. Starts cannot undo each other."""
        self._lock = threading.Lock()
        self._behind_s = 0.0
        """How far this machine's clock is behind the cluster's, as far as a refusal has told."""

    def make(self, change: Callable[[str, float], T], timeout_s: float, is_start: bool = False) -> T:
        """Calls `change` with a time limit, and a key that is void after that. Other clients need this."""
        deadline, corrections = time.monotonic() + timeout_s, 0
        while True:
            key = keys.timed(time.time() + self._behind_s, timeout_s, os.urandom(12).hex())
            try:
                with self._watching(key, is_start):
                    return change(key, timeout_s)
            except WeightlineError as error:
                if (told := keys.time_told_by(error.reason)) is None or corrections == _CLOCK_CORRECTIONS:
                    raise
            self._behind_s, corrections = told - time.time(), corrections + 1
            timeout_s = max(deadline - time.monotonic(), _LEAST_TRY_S)

    @contextmanager
    def _watching(self, key: str, is_start: bool) -> Iterator[None]:
        try:
            yield
        except BaseException as error:
            if not isinstance(error, WeightlineError) or error.reason.code in MAY_HAVE_LANDED:
                with self._lock:
                    self._keys[key] = is_start
            raise

    def settle(self, is_start: bool = False) -> None:
        """Returns once each of those calls has landed or never can, since its key is used up."""
        while key := self._any(is_start):
            try:
                self._void(key)
            except WeightlineError as error:
                # A token that may not do this could not make the call itself either.
                if (
                    error.reason.code not in (*_VOIDED, Code.FORBIDDEN)
                    and error.reason.cause != keys.OUT_OF_TIME
                ):
                    raise
            with self._lock:
                self._keys.pop(key, None)

    def _any(self, is_start: bool) -> str | None:
        """At random, so that threads share the work."""
        with self._lock:
            now = time.time() + self._behind_s - _SURELY_VOID_S
            self._keys = {
                k: start for k, start in self._keys.items() if not (start and keys.is_void_by(k, now))
            }
            rivals = [key for key, start in self._keys.items() if not (start and is_start)]
            return random.choice(rivals) if rivals else None
