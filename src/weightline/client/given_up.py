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
_UNKNOWN = (Code.CATALOG_UNAVAILABLE, Code.ORIGIN_UNAVAILABLE, Code.INTERNAL)
_VOIDED = (Code.UNKNOWN_DEPLOYMENT, Code.KEY_CONFLICT)


class GivenUp:
    """The keys of calls that a proxy or a paused controller may still deliver. Thread-safe."""

    def __init__(self, void: Callable[[str], object]) -> None:
        """`void` deletes a deployment that cannot exist, under the key that it is given."""
        self._void = void
        self._keys: list[str] = []
        self._lock = threading.Lock()
        self._behind_s = 0.0
        """How far this machine's clock is behind the cluster's, as far as a refusal has told."""

    def make(self, change: Callable[[str, float], T], timeout_s: float) -> T:
        """Calls `change` with a time limit, and a key that is void after that. Other clients need this."""
        deadline, corrections = time.monotonic() + timeout_s, 0
        while True:
            key = keys.timed(time.time() + self._behind_s, timeout_s, os.urandom(12).hex())
            try:
                with self._watching(key):
                    return change(key, timeout_s)
            except WeightlineError as error:
                if (told := keys.time_told_by(error.reason)) is None or corrections == _CLOCK_CORRECTIONS:
                    raise
            self._behind_s, corrections = told - time.time(), corrections + 1
            timeout_s = max(deadline - time.monotonic(), _LEAST_TRY_S)

    @contextmanager
    def _watching(self, key: str) -> Iterator[None]:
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
                if (
                    error.reason.code not in (*_VOIDED, Code.FORBIDDEN)
                    and error.reason.cause != keys.OUT_OF_TIME
                ):
                    raise
            with self._lock:
                self._keys = [other for other in self._keys if other != key]

    def _any(self) -> str | None:
        """At random, so that threads share the work."""
        with self._lock:
            return random.choice(self._keys) if self._keys else None
