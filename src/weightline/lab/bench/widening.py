"""Doing as many like calls at once as the cluster answers promptly."""

import math
import time
from collections.abc import Callable, Iterable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from typing import TypeVar

T = TypeVar("T")

LEAST_AT_ONCE, MOST_AT_ONCE = 4, 192
QUEUED = 2.0
"""A call that takes so many times as long as the quickest has waited in a queue."""


def do_widening(call: Callable[[T], object], items: Iterable[T]) -> None:
    """No fixed width would do: calls among sites wait for round trips, and time out on a busy host."""

    def timed(item: T) -> float:
        began = time.monotonic()
        call(item)
        return time.monotonic() - began

    width, quickest_s, running = LEAST_AT_ONCE, math.inf, set[Future[float]]()
    with ThreadPoolExecutor(MOST_AT_ONCE) as pool:
        for item in items:
            while len(running) >= width:
                done, running = wait(running, return_when=FIRST_COMPLETED)
                for took_s in map(Future.result, done):
                    quickest_s = min(quickest_s, took_s)
                    width += 3 if took_s < QUEUED * quickest_s else -1
                    width = min(max(width, LEAST_AT_ONCE), MOST_AT_ONCE)
            running.add(pool.submit(timed, item))
        for each in running:
            each.result()
