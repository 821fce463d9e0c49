"""The first run of an agent in the folder that the manual makes for the unit's user."""

import os

import pytest

from tests.support.clusters.real import real_cluster


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder away")
def test_root_does_not_enrol_in_another_users_folder():
    with real_cluster(controllers=1) as real:
        (home := real.root / "owned").mkdir()
        os.chown(home, 65534, 65534)
        real.join("owned")
        assert "sudo -u '#65534'" in real.failure("owned")
        assert not (home / "credentials").exists()
        os.chown(home, 0, 0)
        real.join("owned")
        real.await_ready("owned")
        # An agent that root has enrolled goes on, whoever has the folder.
        real.stop("owned")
        os.chown(home, 65534, 65534)
        real.start("agent", "owned")
        real.await_ready("owned")
