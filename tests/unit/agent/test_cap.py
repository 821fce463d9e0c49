"""An agent on a file system that is smaller than its `--disk`."""

import shutil
from types import SimpleNamespace

from weightline.agent.store import sharing
from weightline.agent.store.directory import Cap


def test_it_follows_a_growing_file_system_up_to_the_cap(tmp_path, monkeypatch, caplog):
    usage = SimpleNamespace(used=100, free=100)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    cap = Cap(tmp_path, 1000)
    assert cap.bytes == 200 and "lower --disk" in caplog.text
    for usage.free, rose, offered in (
        (0, False, 200),
        (101, False, 200),
        (890, True, 990),
        (5000, True, 1000),
    ):
        assert (cap.moved(), cap.bytes) == (rose, offered)
    assert not cap.moved()


def test_a_file_system_that_states_no_size_is_offered_in_full(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(used=0, free=0))
    assert Cap(tmp_path, 1000).bytes == 1000
    assert not caplog.text


def test_a_shared_cap_follows_lasting_changes_in_what_others_use(tmp_path, monkeypatch):
    gb = 10**9
    usage = SimpleNamespace(total=1000 * gb, free=800 * gb)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(sharing, "MEASURE_EVERY_S", 0)
    cap = sharing.SharedCap(tmp_path, 600 * gb, 0.75)

    def caps_with(*others_gb):
        for each in others_gb:
            usage.free = (1000 - each) * gb
            cap.moved()
            yield cap.bytes // gb

    assert cap.bytes == 550 * gb
    assert list(caps_with(400, 400, 200)) == [550, 550, 550]
    assert list(caps_with(205, 205, 205)) == [550, 550, 550]
    assert list(caps_with(400, 300, 350)) == [550, 550, 450]
    assert list(caps_with(0, 0, 0)) == [450, 450, 600]
    assert list(caps_with(900, 900, 900)) == [600, 600, 0]
    assert cap.bytes == sharing.LEAST_BYTES
