"""Starts that lock the same file wait for each other, however long each takes."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

from weightline.agent.store import page_locks
from weightline.agent.store.residency import Residency
from weightline.records.manifests import FileEntry


def test_a_slow_lock_does_not_send_the_next_start_to_the_disk(monkeypatch):
    file = Residency().file(1, FileEntry("weights", 1, "", 1 << 16, ""))
    has_begun, may_end = threading.Event(), threading.Event()
    monkeypatch.setattr(page_locks, "LOCK_WAIT_S", 0)
    monkeypatch.setattr(file, "lock_pages", lambda *_: has_begun.set() or may_end.wait())
    with ThreadPoolExecutor(2) as pool:
        first = pool.submit(page_locks.PageLock(1, {1: file}).take)
        has_begun.wait()
        second = pool.submit(page_locks.PageLock(2, {1: file}).take)
        wait([second], 0.2)
        may_end.set()
    assert first.result() == second.result() == (1,)
