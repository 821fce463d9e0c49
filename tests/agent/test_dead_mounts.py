"""A mount that does not answer, inside a folder that servers may not see."""

import os

from weightline.agent.launcher import hiding, mounting


def test_nothing_looks_at_a_mount_inside_a_hidden_folder(tmp_path, monkeypatch):
    hidden, looked_at, look = tmp_path.resolve(), [], os.stat
    lines = ["1 1 8:1 / / rw - ext4 disk rw", f"2 1 0:50 / {hidden}/dead rw - nfs server:/ rw"]
    with monkeypatch.context() as patch:
        patch.setattr(mounting, "mounts", lambda: list(map(mounting.Mount, lines)))
        patch.setattr(mounting, "mount", lambda *_: None)
        patch.setattr(os, "stat", lambda path: looked_at.append(path) or look(path))
        hiding.forestall([str(hidden)], "/spared", None, 0)
        hiding.hide([str(hidden)], "/spared")
    assert set(looked_at) == {str(hidden), str(hidden.parent)}
