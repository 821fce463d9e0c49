"""Nodes that are started on a full disk, or by the wrong user."""

import errno
import os

import pytest

from tests.support.clusters.local import weightline
from tests.support.clusters.real import real_cluster
from weightline.cli import nodes


def test_a_controller_runs_although_it_cannot_write_a_new_certificate(tmp_path, monkeypatch):
    def full(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    weightline("init", "--dir", tmp_path / "s", "--controller", "127.0.0.1", "--origin", "127.0.0.2")
    ran = []
    monkeypatch.setattr("weightline.install.renewal.write_secret", full)
    monkeypatch.setattr("weightline.controller.process.run", ran.append)
    for call in ("install.renewal.keep_renewing", "common.logs.configure", "common.priority.raise_priority"):
        monkeypatch.setattr(f"weightline.{call}", lambda *_: None)
    nodes.controller(dir=tmp_path / "s/c0")
    assert [settings.name for settings in ran] == ["c0"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_root_does_not_run_another_users_agent():
    with real_cluster(controllers=1) as real:
        real.join("owned")
        real.await_ready("owned")
        real.stop("owned")
        os.chown(certificate := real.root / "owned/credentials/cert.pem", 65534, 65534)
        real.start("agent", "owned")
        assert "sudo -u '#65534'" in real.failure("owned")
        assert certificate.stat().st_uid == 65534
