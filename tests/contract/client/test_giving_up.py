"""What is left of a call, or of a wait, after it has ended."""

import select
import socket
import threading

import pytest

from tests.support.client.event_stream import PATIENCE_S, Stream, view
from weightline.client import Client, Code, State, Tracker, WeightlineError
from weightline.client import tracker as tracker_module
from weightline.client.connections import Controller


def test_a_call_that_is_given_up_is_not_left_with_the_kernel():
    """A reset shows that the kernel has dropped what it had still to send."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        client = Client(f"http://127.0.0.1:{server.getsockname()[1]}", "token", timeout_s=2)
        with pytest.raises(WeightlineError):
            client.update_deployment("chat", replicas=1)
        with server.accept()[0] as connection:
            poll = select.poll()
            poll.register(connection, select.POLLHUP)
            assert poll.poll(10_000)


def test_a_start_that_is_forgotten_during_a_wait_is_still_returned():
    def forget_ended(start):
        if start.state is State.FAILED:
            tracker.forget([start.id])

    with Tracker(Stream, lambda ids: [view(State.FAILED) for _ in ids], forget_ended) as tracker:
        assert tracker.wait([view(State.QUEUED)], timeout_s=PATIENCE_S) == [view(State.FAILED)]
        with pytest.raises(KeyError):
            tracker.latest("s")


def test_a_wait_does_not_raise_the_error_of_an_outage_that_is_over(monkeypatch):
    monkeypatch.setattr(tracker_module, "PATIENCE_S", 0)
    tries, trying_again, ended = iter([False]), threading.Event(), threading.Event()

    def connect():
        if not next(tries, True):
            raise WeightlineError(Code.CATALOG_UNAVAILABLE, "away")
        trying_again.set()
        ended.wait()
        return Stream()

    with Tracker(connect, lambda ids: [view(State.RUNNING) for _ in ids], None) as tracker:
        assert trying_again.wait(PATIENCE_S)
        assert tracker.wait([view(State.QUEUED)], timeout_s=PATIENCE_S) == [view(State.RUNNING)]
        ended.set()


def test_a_forked_child_does_not_use_its_parents_connection(monkeypatch):
    controller = Controller("http://127.0.0.1:1", None)
    controller.keep(kept := controller.connection(1))
    assert controller.connection(1) is kept
    controller.keep(kept)
    monkeypatch.setattr("os.getpid", lambda: -1)
    assert controller.connection(1) is not kept
