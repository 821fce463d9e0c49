"""A cluster that nobody has backed up comes back from the leader's own backup."""

import json
import shutil
from contextlib import suppress

from tests.support.clusters.local import eventually
from tests.support.clusters.real import real_cluster
from tests.support.clusters.restoring import listed_at_origin, publish, refusal


def test_a_controller_with_no_data_restores_what_the_leader_left_at_the_origin() -> None:
    with real_cluster(controllers=1) as real, real.client() as client:
        real.stop("c0")
        config = real.root / "c0/config.toml"
        config.write_text("backup_every_s = 2\n" + config.read_text())
        real.start("controller", "c0")
        real.await_voters()
        assert client.status().backup_age_s is None
        publish(real, "m:1")
        real.run("scale", "a-private-name", "--version", "m:1", "--replicas", 0)
        revision = json.loads(real.run("catalog", "status", "--json"))["revision"]

        def newest() -> dict:
            with suppress(AssertionError, IndexError):
                return json.loads(real.run("catalog", "backups", "--json"))["items"][0]
            return {}

        eventually(lambda: newest().get("revision", 0) >= revision)
        assert "\nBackup " in real.run("status") and client.status().backup_age_s is not None
        assert any((real.root / "origin/data").rglob("*,backups,*"))
        assert not listed_at_origin(real, "weightline catalog backup")

        real.stop("c0")
        shutil.rmtree(real.root / "c0/data")
        real.start("controller", "c0")
        eventually(newest)
        assert "no backup called" in refusal(real, "catalog", "backup", real.root / "file", "--stored", "1-1")
        real.run("catalog", "backup", real.root / "file", "--stored", newest()["name"])
        real.run("catalog", "restore", real.root / "file")
        eventually(lambda: "a-private-name" in real.run("deployments"))
