"""A forked child inherits no lock that a thread of the client held, and no look-up that it cannot end."""

import os
import signal
import socket
import threading
import time

from weightline.client import Client
from weightline.client.controllers import Attempt
from weightline.net import lookup


def test_a_fork_waits_until_the_thread_of_a_call_has_gone(monkeypatch):
    threads = []

    def answer_and_linger(attempt, call, finished):
        threads.append(threading.current_thread())
        attempt.body = b"1"
        finished.put(attempt)
        time.sleep(0.1)

    monkeypatch.setattr(Attempt, "_run", answer_and_linger)
    monkeypatch.setattr("weightline.client.forking.FORK_WAIT_S", 60)
    assert Client("http://127.0.0.1:1", "token").call("GET", "/", int) == 1
    if not (child := os.fork()):
        os._exit(0)
    assert not os.path.exists(f"/proc/self/task/{threads[0].native_id}")
    os.waitpid(child, 0)


def test_a_child_does_not_wait_for_its_parents_look_up(monkeypatch):
    parent, forked = os.getpid(), threading.Event()

    def answer(*_, **__):
        if os.getpid() == parent:
            forked.wait()
        return [(socket.AF_INET, 0, 0, "", ("127.0.0.1", 0))]

    monkeypatch.setattr(socket, "getaddrinfo", answer)
    lookup.last_answer("forked.test")
    if not (child := os.fork()):
        try:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(20)
            os._exit(lookup.resolve("forked.test") != ["127.0.0.1"])
        finally:
            os._exit(1)
    forked.set()
    assert os.waitpid(child, 0)[1] == 0
