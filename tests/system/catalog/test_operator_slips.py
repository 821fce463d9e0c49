"""The operator's commands can be repeated, corrected, and used at an awkward time."""

import json
import shutil
import tomllib
from collections.abc import AsyncIterator
from pathlib import Path
from time import monotonic

import pytest
from msgspec.structs import replace

from tests.support.catalog.replicas import Replicas, back_up, note, retried, until
from tests.support.clusters.local import (
    CONTROLLERS,
    Up,
    eventually,
    lose_every_disk,
    publish,
    weightline,
    weightline_json,
)
from tests.support.clusters.real import real_cluster
from weightline.catalog import operations
from weightline.etcd import backup
from weightline.records.reasons import WeightlineError


def test_accepting_the_loss_of_every_disk_keeps_the_lasting_facts(up: Up, tmp_path: Path) -> None:
    cluster = up(machines=1)
    publish(cluster, "m:1", warm=0)
    weightline_json("catalog", "backup", tmp_path / "backup", cluster=cluster)
    for words in (("retire", "m:1"), ("declare-dead", "m0"), ("forget", "m0")):
        weightline_json(*words, cluster=cluster)

    def lists() -> list[Path]:
        return [path for path in cluster.layout.root.rglob("lasting.json") if '"m0"' in path.read_text()]

    eventually(lambda: len(lists()) == len(CONTROLLERS))
    # Of empty disks the last by name founds the catalog. It is as if that controller were a new one.
    max(lists()).unlink()
    lose_every_disk(cluster)
    generation = weightline_json("catalog", "accept-loss", *CONTROLLERS, cluster=cluster)["generation"]
    with cluster.client() as client:
        assert [each.retired for each in client.versions()] == [True]
    eventually(lambda: len(lists()) == len(CONTROLLERS))
    weightline_json("catalog", "restore", tmp_path / "backup", "--discard", generation, cluster=cluster)


async def test_a_restore_in_an_upgrade_keeps_the_format_that_all_can_read(replicas: Replicas) -> None:
    async def pages() -> AsyncIterator[backup.Pairs]:
        for pairs in backup.read_backup(newer):
            yield pairs

    await replicas.write(note("w"))
    newer, catalog = await back_up(replicas), replicas.catalogs["c0"]
    blocks = backup.write_backup(replace(backup.check_backup(newer), format=5), pages())
    (older := newer.with_name("older")).write_bytes(b"".join([block async for block in blocks]))
    replicas.catalogs["c2"].replica.rejoin.update(level=5)
    await until(lambda: catalog.replica.rejoin.recent(monotonic())["c2"].level == 5)
    with pytest.raises(WeightlineError, match="first upgrade c2"):
        await operations.restore(catalog, newer, catalog.generation, ())
    await operations.restore(catalog, older, catalog.generation, ())
    assert catalog.format == 5


@pytest.mark.parametrize("free", [0, 100_000_000])
async def test_a_controller_without_room_refuses_a_restore_and_stops_nobody(
    replicas: Replicas, monkeypatch: pytest.MonkeyPatch, free: int
) -> None:
    await replicas.write(note("w"))
    path, catalog, usage = await back_up(replicas), replicas.catalogs["c0"], shutil.disk_usage
    await replicas.notes("c0")
    generation = catalog.generation
    monkeypatch.setattr(
        shutil, "disk_usage", lambda at: usage(at)._replace(free=free) if "c0" in at.parts else usage(at)
    )
    with pytest.raises(WeightlineError, match="c0 cannot restore, because its disk is full"):
        await operations.restore(catalog, path, generation, ())
    assert catalog.replica.rejoin.own.override is None
    assert (await replicas.notes("c1"), replicas.catalogs["c1"].generation) == ({"w"}, generation)


async def test_a_successor_that_never_started_can_be_replaced(replicas: Replicas) -> None:
    await replicas.write(note("w"))
    await replicas.kill("c1")
    await replicas.notes("c0")
    catalog, mistyped, good = replicas.catalogs["c0"], replicas.new_member("n0"), replicas.new_member("n1")
    await retried(lambda: operations.replace_controller(catalog, "c1", mistyped))
    with pytest.raises(WeightlineError, match="c1 is still being replaced"):
        await retried(lambda: operations.replace_controller(catalog, "c2", good))
    await retried(lambda: operations.replace_controller(catalog, "n0", good))
    replicas.configure("n1", catalog.replica.describe().membership.members)
    replicas.start("n1")
    await until(lambda: catalog.replica.states() == dict.fromkeys(("c0", "n1", "c2"), "voting"))
    assert await replicas.notes("n1") == {"w"}


async def test_a_leaving_controller_that_restarts_votes_until_its_successor_does(replicas: Replicas) -> None:
    await replicas.write(note("w"))
    catalog, new = replicas.catalogs["c0"], replicas.new_member("n0")
    await retried(lambda: operations.replace_controller(catalog, "c1", new))
    await replicas.kill("c1")
    replicas.start("c1")
    await replicas.settled()
    await replicas.kill("c2")
    await replicas.write(note("with the vote of c1"))
    replicas.configure("n0", catalog.replica.describe().membership.members)
    replicas.start("c2", "n0")
    await until(lambda: catalog.replica.states() == dict.fromkeys(("c0", "n0", "c2"), "voting"))
    assert await replicas.notes("n0") == {"w", "with the vote of c1"}


async def test_a_lone_controller_that_restarts_hands_its_catalog_to_its_successor(tmp_path: Path) -> None:
    replicas = Replicas(tmp_path, 1)
    try:
        replicas.start("c0")
        await replicas.write(note("w"))
        catalog, new = replicas.catalogs["c0"], replicas.new_member("n0")
        await retried(lambda: operations.replace_controller(catalog, "c0", new))
        await until(lambda: (label := catalog.replica.disk.label) and label.membership.leaving)
        await replicas.kill("c0")
        replicas.start("c0")
        await until(lambda: "is being replaced" in (replicas.catalogs["c0"].replica.trouble() or ""))
        replicas.configure("n0", (new,))
        replicas.start("n0")
        await until(lambda: replicas.catalogs["n0"].replica.states() == {"n0": "voting"})
        assert await replicas.notes("n0") == {"w"}
    finally:
        await replicas.kill(*replicas.catalogs)


async def test_a_replacement_at_the_same_address_does_not_close_the_catalog(replicas: Replicas) -> None:
    await replicas.write(note("w"))
    await replicas.kill("c1")
    catalog = replicas.catalogs["c0"]
    await until(lambda: catalog.replica.states()["c1"] == "down")
    await replicas.notes("c0")
    same = replace(replicas.configs["c2"].member, name="n0")
    with pytest.raises(WeightlineError, match="no majority would be left"):
        await retried(lambda: operations.replace_controller(catalog, "c2", same))


def test_a_machine_that_enrolled_since_the_backup_can_be_revoked_while_it_is_off() -> None:
    with real_cluster(controllers=1) as real:
        generation = json.loads(real.run("catalog", "backup", real.root / "backup", "--json"))["generation"]
        real.join("stolen")
        real.await_ready("stolen")
        real.stop("stolen")
        real.run("catalog", "restore", real.root / "backup", "--discard", generation)
        eventually(lambda: "last copies" in weightline("forget", "stolen", "--cluster", real.setup).stderr)
        real.run("declare-dead", "stolen")
        real.run("forget", "stolen")
        real.start("agent", "stolen")
        assert "forgotten" in real.failure("stolen")


def test_a_new_controller_gets_the_settings_that_the_cluster_runs_with() -> None:
    with real_cluster(controllers=1) as real:
        real.stop("c0")
        (path := real.root / "c0/config.toml").write_text("dead_after_s = 900\n" + path.read_text())
        real.start("controller", "c0")
        real.await_voters()
        real.run("catalog", "add", real.host("c1"), "--dir", real.setup)
        old, new = (tomllib.loads(each.read_text()) for each in (path, real.setup / "c1/config.toml"))
        assert all(new[key] == old[key] for key in ("dead_after_s", "origin", "agent_origin"))


def test_a_replacement_that_was_cut_short_is_finished_by_repeating_it() -> None:
    with real_cluster(controllers=1) as real:
        file, words = real.setup / "cluster.json", ("catalog", "replace", "c0", real.host("c1"), "--json")
        before = shutil.copy(file, real.setup / "before.json")
        first = real.run(*words, "--dir", real.setup)
        shutil.copy(before, file)
        assert real.run(*words, "--dir", real.setup) == first
        mistyped = weightline(
            "catalog", "replace", "cO", real.host("c1"), "--dir", real.setup, "--cluster", before
        )
        assert "no controller is called 'cO'" in mistyped.stderr
        assert json.loads(file.read_text())["api"] == [f"https://{real.host(c)}:7401" for c in ("c1", "c0")]
