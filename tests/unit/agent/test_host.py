"""What tells a machine from its clone."""

import shutil
from pathlib import Path

from tests.support.agent.hosts import add_card
from weightline.agent import host


def test_the_hardware_id_outlasts_a_reboot_but_no_kind_of_cloning(tmp_path, monkeypatch):
    store, classes, boot = tmp_path / "store", tmp_path / "class", tmp_path / "boot_id"
    store.mkdir()
    monkeypatch.setattr(host, "BOOT_ID", boot)

    def boots(number: int, root: Path = store) -> str:
        boot.write_text(str(number))
        return host.hardware_id(root, classes)

    assert boots(1) == boots(1) != boots(2)
    add_card(classes, "eth0", 2, "0a:00:00:00:00:05")
    original = boots(1)
    add_card(classes, "lo", 1, "00:00:00:00:00:00", physical=False)
    add_card(classes, "eth1", 10, "0a:00:00:00:00:01")
    assert boots(2) == original
    assert boots(3, shutil.copytree(store, tmp_path / "copy")) != original
    add_card(classes, "eth0", 2, "0a:00:00:00:00:06")
    assert boots(4) != original
    add_card(classes, "eth0", 2, "0a:00:00:00:00:05")
    (classes / "dmi/id").mkdir(parents=True)
    (classes / "dmi/id/product_uuid").write_text("another board")
    assert boots(5) != original
