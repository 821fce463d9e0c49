"""The lab publishes more small versions at once while that makes none of them slower."""

import threading
from types import SimpleNamespace

import pytest

from weightline.lab.bench import widening


def test_calls_that_only_wait_come_to_run_many_at_once(monkeypatch):
    def call(number: int) -> None:
        own.now += 1
        if number >= 100:
            together.wait(60)

    own, together = type("Clock", (threading.local,), {"now": 0})(), threading.Barrier(50)
    monkeypatch.setattr(widening, "time", SimpleNamespace(monotonic=lambda: own.now))
    widening.do_widening(call, range(150))


def test_a_failure_among_the_last_calls_is_raised():
    with pytest.raises(ZeroDivisionError):
        widening.do_widening(lambda number: 1 / (9 - number), range(10))
