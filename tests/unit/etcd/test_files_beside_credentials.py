"""The files that a controller keeps beside its credentials."""

import threading
from pathlib import Path
from types import SimpleNamespace

from msgspec import json

from tests.support.catalog.model import Model
from weightline.common import files
from weightline.etcd import lasting
from weightline.etcd.gossip import Membership
from weightline.etcd.lasting import Lasting
from weightline.etcd.supervisor import remembered

FACTS = Lasting("ours", frozenset({"chat:v2"}), frozenset({("m0", "key")}))


def flips(path: Path):
    sound = path.read_bytes()
    for at in range(len(sound)):
        for bit in (1, 4, 32):
            path.write_bytes(sound[:at] + bytes([sound[at] ^ bit]) + sound[at + 1 :])
            yield


def test_no_flipped_bit_makes_another_fact(tmp_path: Path) -> None:
    config = SimpleNamespace(etcd_credentials=tmp_path)
    lasting.remember(config, FACTS)
    assert all(lasting.recall(config) in (FACTS, Lasting()) for _ in flips(tmp_path / "lasting.json"))


def test_no_flipped_bit_makes_another_list_of_controllers(tmp_path: Path) -> None:
    config, saved = SimpleNamespace(etcd_credentials=tmp_path, members=()), Model(0, 1).membership
    remembered.remember(config, saved).result()
    assert remembered.recall(config) == saved
    assert all(
        remembered.recall(config) in (saved, Membership(0, ())) for _ in flips(tmp_path / "members.json")
    )


def test_a_list_without_a_checksum_gets_one_and_stays_plain_json(tmp_path: Path) -> None:
    config, path = SimpleNamespace(etcd_credentials=tmp_path), tmp_path / "lasting.json"
    path.write_bytes(json.encode(FACTS))
    assert lasting.recall(config) == FACTS == json.decode(path.read_bytes(), type=Lasting)
    path.write_bytes(path.read_bytes().replace(b"v2", b"v3"))
    assert lasting.recall(config) == Lasting()


def test_a_stalled_disk_holds_up_no_caller_and_the_newest_list_wins(tmp_path, monkeypatch):
    config, thawed = SimpleNamespace(etcd_credentials=tmp_path, members=()), threading.Event()
    monkeypatch.setattr(files, "sync", lambda _: thawed.wait(60))
    writes = [remembered.remember(config, Membership(version, ())) for version in (1, 2, 3)]
    assert not any(write.done() for write in writes)
    thawed.set()
    writes[-1].result()
    assert remembered.recall(config).version == 3
