"""An agent on a file system that is smaller than its `--disk`."""

import shutil
from types import SimpleNamespace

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
        assert (cap.rose(), cap.bytes) == (rose, offered)
    assert not cap.rose()


def test_a_file_system_that_states_no_size_is_offered_in_full(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(used=0, free=0))
    assert Cap(tmp_path, 1000).bytes == 1000
    assert not caplog.text
