"""Thousands of requests at once do not pile up inside the own origin."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.origin.stand_in import configure_origin
from weightline.net.listening import listening_socket
from weightline.net.pki.tokens import TokenFile
from weightline.origin import disk as disk_module
from weightline.origin import http_server
from weightline.origin.disk import ObjectFiles


@pytest.mark.parametrize("target", [b"/?prefix=a", b"/object"])
def test_new_connections_wait_in_the_kernel_while_too_much_is_under_way(monkeypatch, target):
    def answer(_):
        begun.release()
        free.wait()
        return http_server.Reply()

    def ask():
        callers.append(socket.create_connection(listener.getsockname(), 60))
        callers[-1].sendall(b"GET %s HTTP/1.1\r\n\r\n" % target)

    if target == b"/object":
        monkeypatch.setattr(http_server, "MOST_CONNECTIONS", http_server.MOST_BRIEF + 1)
    monkeypatch.setattr(http_server, "_POLL_S", 1e4)  # Each poll lets a few more in.
    begun, free, stop, callers = threading.Semaphore(0), threading.Event(), threading.Event(), []
    with listening_socket("127.0.0.1", 0) as listener, ThreadPoolExecutor() as pool:
        pool.submit((server := http_server.HttpServer(listener, None, answer)).serve, stop)
        try:
            for _ in range(http_server.MOST_BRIEF + http_server._ACCEPTING_THREADS):
                ask()
                assert begun.acquire(timeout=60)
            assert len(server._vacancies) == http_server._ACCEPTING_THREADS, "a thread still accepts"
            for _ in range(100):
                ask()
            free.set()
            for each in callers:
                with each:
                    assert each.recv(12) == b"HTTP/1.1 200"
        finally:
            free.set()
            stop.set()


def test_a_read_waits_for_no_lock(tmp_path):
    origin, disk = configure_origin(tmp_path), ObjectFiles(tmp_path / "disk")
    tokens = TokenFile(origin.config.tokens_file)
    assert disk.keep("v1/a", disk.draft()) and tokens.role_of(origin.admin_token)
    with ThreadPoolExecutor() as pool, disk._indexing, tokens._reloading:
        assert pool.submit(tokens.role_of, origin.admin_token).result(30) == "admin"
        assert pool.submit(disk.open, "v1/a").result(30)
        assert [key for key, _ in pool.submit(disk.list, "v1/", "", 9).result(30)] == ["v1/a"]


def test_a_read_finds_its_key_although_the_index_shifts_under_it(tmp_path, monkeypatch):
    def shifting(keys, key):
        at = bisect_left(keys, key)
        if shifts and keys is disk._keys:
            keys[:1] = shifts.pop()
        return at

    disk, bisect_left = ObjectFiles(tmp_path), disk_module.bisect_left
    monkeypatch.setattr(disk_module, "bisect_left", shifting)
    for shift in ([], ["a", "a2"]):
        disk._keys, shifts = ["a", "b", "c"], [shift]
        assert disk.has("b") and not shifts
