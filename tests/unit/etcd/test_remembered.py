"""The list of controllers that is kept beside the credentials."""

import threading
from types import SimpleNamespace

from weightline.common import files
from weightline.etcd.gossip import Membership
from weightline.etcd.supervisor import remembered


def test_a_stalled_disk_holds_up_no_caller_and_the_newest_list_wins(tmp_path, monkeypatch):
    config, thawed = SimpleNamespace(etcd_credentials=tmp_path, members=()), threading.Event()
    monkeypatch.setattr(files, "sync", lambda _: thawed.wait(60))
    writes = [remembered.remember(config, Membership(version, ())) for version in (1, 2, 3)]
    assert not any(write.done() for write in writes)
    thawed.set()
    writes[-1].result()
    assert remembered.recall(config).version == 3
