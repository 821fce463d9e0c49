"""A restore stops no server, whatever the backup says of its machine."""

import asyncio
import json
import shutil
import subprocess
from contextlib import closing, suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.agent.scene import SPEC
from tests.support.clusters.local import (
    PATIENCE_S,
    Up,
    eventually,
    publish,
    run_replicas,
    weightline_json,
    write_model,
)
from tests.support.clusters.real import real_cluster
from tests.support.clusters.restoring import (
    back_up,
    enrol_again,
    listed_at_origin,
    restore_over,
    set_up_afresh,
)
from tests.support.clusters.sessions import call, next_of
from tests.support.processes import all_processes
from weightline.client import Client
from weightline.etcd import backup as backups
from weightline.protocol.messages import Hello, Manifests
from weightline.records.orders import Orders
from weightline.records.reasons import WeightlineError
from weightline.records.reports import Holding, Phase, Report
from weightline.records.starts import StartSpec


def test_an_old_drain_comes_back_as_a_cordon(up: Up, tmp_path: Path) -> None:
    cluster, backup = up(machines=1, controllers=1), tmp_path / "backup"
    publish(cluster, "m:1")
    weightline_json("drain", "m0", cluster=cluster)
    generation = weightline_json("catalog", "backup", backup, cluster=cluster)["generation"]
    weightline_json("uncordon", "m0", cluster=cluster)
    (start,) = run_replicas(cluster, "m:1")
    weightline_json("catalog", "restore", backup, "--discard", generation, cluster=cluster)
    with cluster.client() as client:
        eventually(lambda: client.get_machine("m0").state == "cordoned")
        eventually(lambda: [each.id for each in client.starts(state="running")] == [start.id])


def test_copies_that_were_to_be_kept_since_the_backup_are_kept(up: Up, tmp_path: Path) -> None:
    cluster, backup = up(machines=2, controllers=1), tmp_path / "backup"

    def keep(version: str, copies: int) -> None:
        weightline_json("warm", version, "--copies", copies, *["--keep"] * bool(copies), cluster=cluster)

    def saved_keeps() -> dict[str, int]:
        (path,) = cluster.layout.cluster_file.parent.rglob("lasting.json")
        return {name: each["copies"] for name, each in json.loads(path.read_text()).get("kept", {}).items()}

    publish(cluster, "old:1", warm=0)
    generation = weightline_json("catalog", "backup", backup, cluster=cluster)["generation"]
    for version in ("new:1", "released:1"):
        publish(cluster, version, warm=0)
    wanted = {"old:1": 1, "new:1": 2, "released:1": 0}
    for version, copies in [("released:1", 1), *wanted.items()]:
        keep(version, copies)
    eventually(lambda: saved_keeps() == wanted)
    weightline_json("catalog", "restore", backup, "--discard", generation, cluster=cluster)
    with cluster.client() as client:
        assert {each.version: each.keep for each in client.versions()} == wanted


def test_a_release_that_was_replaced_or_deleted_since_the_backup_is_not_started_again() -> None:
    """The machine that runs today's replicas never reports, so only the controller's list can tell."""
    with real_cluster(controllers=1) as real, real.client() as client:
        real.join("m0", gpus=4)
        real.await_ready("m0")
        for version in ("m:1", "m:2"):
            real.run("publish", version, write_model(real.root / version, {"a.bin": 1000}, version))
        for name in ("rolled", "deleted", "rolled-back", "same"):
            client.scale(name, "m:1", 1, gpus=0, drain_s=0)
        backup = back_up(real, "backup")
        for name, version in (("rolled", "m:2"), ("rolled-back", "m:2"), ("rolled-back", "m:1")):
            client.scale(name, version, 1, gpus=0, drain_s=0)
        client.delete_deployment("deleted")
        eventually(lambda: listed_at_origin(real, '"digest":""'))
        for name, version in (("rolled", "m:2"), ("rolled-back", "m:1"), ("same", "m:1")):
            real.run("scale", name, "--version", version, "--wait")
        real.stop("m0")
        real.join("m1")
        real.await_ready("m1")
        for _ in range(2):
            restore_over(real, backup)
            real.run("declare-dead", "m0")
            eventually(lambda: len([*client.starts(state="running", machine="m1")]) >= 2)
            eventually(
                lambda: client.get_deployment("rolled").reason and client.get_deployment("deleted").reason
            )
            assert {each.deployment for each in client.starts(machine="m1")} == {"rolled-back", "same"}
        real.run("scale", "rolled", "--version", "m:2", "--wait")


def test_a_deployment_that_was_made_since_the_backup_is_found_again(up: Up, tmp_path: Path) -> None:
    cluster, backup = up(machines=2, controllers=1, gpus=2), tmp_path / "backup"
    generation = weightline_json("catalog", "backup", backup, cluster=cluster)["generation"]
    publish(cluster, "m:1")
    with cluster.client() as client:

        def routed() -> set[str]:
            with suppress(WeightlineError):
                return {
                    each["id"] for each in client.call("GET", "/v1/deployments/chat/endpoints", dict)["items"]
                }
            return set()

        client.scale("chat", "m:1", 3, drain_s=0)
        eventually(lambda: len(routed()) == 3)
        before = routed()
        # The replicas are then adopted before their version is saved again.
        cluster.fault("kill", "origin")
        weightline_json("catalog", "restore", backup, "--discard", generation, cluster=cluster)
        eventually(lambda: routed() == before)
        cluster.fault("restart", "origin")
        eventually(lambda: client.get_deployment("chat").reason is None)
        assert weightline_json("scale", "chat", cluster=cluster)["replicas"] == 3
        assert {each.id for each in client.starts(deployment="chat")} == before


async def test_an_agent_gets_the_manifest_of_a_version_that_is_saved_after_its_server_was_adopted(
    up: Up,
) -> None:
    cluster = await asyncio.to_thread(up, machines=0, controllers=1)
    channel, heard = await call(cluster, "m")
    with closing(channel):
        channel.send(Hello("process", 0, 0, SPEC))
        orders = await next_of(heard, Orders)
        held = Holding("s-1", 1, StartSpec("late:1", 1), (0,), Phase.READY)
        channel.send(
            Report(
                "m", orders.machine.incarnation, 1, orders.generation, orders.revision, (held,), remains=()
            )
        )
        assert (await next_of(heard, Orders)).starts
        await asyncio.to_thread(publish, cluster, "late:1", warm=0)
        sent = await asyncio.wait_for(next_of(heard, Manifests), PATIENCE_S)
        assert [each.version for each in sent.manifests] == ["late:1"]


def test_a_new_cluster_takes_over_the_machines_of_a_lost_one_with_their_servers() -> None:
    with real_cluster(controllers=1) as real:
        for name in ("early", "late"):
            real.join(name)
        real.await_ready("early", "late")
        real.run("publish", "m:1", write_model(real.root / "source", {"a.bin": 1000}, "m"), "--warm", 0)
        starts = {
            each["id"]
            for each in json.loads(real.run("start", "m:1", "-n", 2, "--gpus", 2, "--json"))["items"]
        }

        def servers() -> set[int]:
            running = all_processes("environ")
            return {p.pid for p in running if (p.info["environ"] or {}).get("WEIGHTLINE_START_ID") in starts}

        def restore() -> None:
            generation = json.loads(real.run("catalog", "status", "--json"))["generation"]
            real.run("catalog", "restore", real.root / "backup", "--discard", generation, "--take-over")

        before = servers()
        real.run("catalog", "backup", real.root / "backup")
        set_up_afresh(real)
        enrol_again(real, "early")
        restore()
        with real.client() as client:
            assert {each.id for each in client.starts(state="running")} == starts
            eventually(lambda: any(each.startswith("late must enrol") for each in client.cluster().notices))
            enrol_again(real, "late")
            eventually(lambda: {each.id for each in client.starts(state="running")} == starts)
            restore()
            eventually(lambda: {each.id for each in client.starts(state="running")} == starts)
        assert servers() == before and len(before) >= 2


def test_a_new_cluster_names_the_machines_that_enrolled_since_the_backup() -> None:
    with real_cluster(controllers=1) as real:

        def restore() -> None:
            generation = json.loads(real.run("catalog", "status", "--json"))["generation"]
            real.run("catalog", "restore", real.root / "backup", "--discard", generation, "--take-over")

        def named() -> list[str]:
            return [each.split(" enrolled after")[0] for each in client.cluster().notices if "enrol" in each]

        real.run("catalog", "backup", real.root / "backup")
        for name in ("back", "gone"):
            real.join(name)
        real.await_ready("back", "gone")
        search = ["grep", "-rqsE", "back.*gone|gone.*back", real.root / "origin/data"]
        eventually(lambda: subprocess.run(search).returncode == 0)
        set_up_afresh(real)
        restore()
        with real.client() as client:
            eventually(lambda: named() == ["back, gone"])
            enrol_again(real, "back")
            eventually(lambda: named() == ["gone"])
            restore()
            eventually(lambda: named() == ["gone"])
            with pytest.raises(AssertionError, match="may have last copies"):
                real.run("forget", "gone")
            real.run("declare-dead", "gone")
            real.run("forget", "gone")
            eventually(lambda: named() == [])
            eventually(lambda: '["gone",' in next((real.root / "c0").rglob("lasting.json")).read_text())
            restore()
            real.await_ready("back")
            assert named() == []


def test_routers_are_not_told_that_replicas_are_gone_while_their_machines_must_enrol_again() -> None:
    with real_cluster(controllers=1) as real:
        real.join("gpu1")
        real.await_ready("gpu1")
        real.run("publish", "m:1", write_model(real.root / "source", {"a.bin": 1000}, "m"), "--warm", 0)
        real.run("scale", "chat", "--version", "m:1", "--replicas", 1, "--gpus", 1, "--wait")
        real.run("catalog", "backup", real.root / "backup")
        real.run("scale", "later", "--version", "m:1", "--replicas", 1, "--gpus", 1, "--wait")
        set_up_afresh(real)
        generation = json.loads(real.run("catalog", "status", "--json"))["generation"]
        real.run("catalog", "restore", real.root / "backup", "--discard", generation, "--take-over")
        with Client.from_file(real.setup / "cluster.json", timeout_s=2) as client:

            def routed(name: str) -> int | str:
                try:
                    return len(list(client.endpoints(name)))
                except WeightlineError as error:
                    return "unknown yet" if "yet to enrol again" in str(error) else error.reason.code

            eventually(lambda: all(each.reason for each in client.starts(state="running")))
            eventually(lambda: routed("chat") == routed("later") == "unknown yet")
            enrol_again(real, "gpu1")
            eventually(lambda: routed("chat") == routed("later") == 1)
            assert routed("never") == "unknown_deployment"


def test_a_backup_that_names_no_cluster_brings_no_retired_version_back_in_a_new_one() -> None:
    async def as_of_0_3_0(path: Path) -> bytes:
        async def pages():
            for pairs in backups.read_backup(path):
                yield pairs

        info = replace(backups.check_backup(path), cluster="", serials={})
        return b"".join([block async for block in backups.write_backup(info, pages())])

    with real_cluster(controllers=1) as real:
        real.run("publish", "m:1", write_model(real.root / "source", {"a.bin": 1000}, "m"), "--warm", 0)
        real.run("catalog", "backup", path := real.root / "backup")
        path.write_bytes(asyncio.run(as_of_0_3_0(path)))
        real.run("retire", "m:1")
        lists = real.root / "origin/data"
        eventually(lambda: subprocess.run(["grep", "-rqs", r'"retired":\["m:1"', lists]).returncode == 0)
        set_up_afresh(real)
        generation = json.loads(real.run("catalog", "status", "--json"))["generation"]
        real.run("catalog", "restore", path, "--discard", generation, "--take-over")
        with real.client() as client:
            eventually(lambda: client.get_version("m:1").retired, 20)


def test_a_new_cluster_does_not_retire_what_an_earlier_one_on_that_origin_retired() -> None:
    with real_cluster(controllers=1) as real:
        source, lists = write_model(real.root / "source", {"a.bin": 1000}, "m"), real.root / "origin/data"
        real.run("publish", "m:1", source, "--warm", 0)
        real.run("retire", "m:1")
        eventually(lambda: subprocess.run(["grep", "-rqs", r'"retired":\["m:1"', lists]).returncode == 0)
        set_up_afresh(real)
        real.run("publish", "m:1", source, "--warm", 0)
        real.run("catalog", "backup", path := real.root / "backup")
        cluster = backups.check_backup(path).cluster
        eventually(lambda: subprocess.run(["grep", "-rqs", f'"cluster":"{cluster}"', lists]).returncode == 0)
        set_up_afresh(real)
        generation = json.loads(real.run("catalog", "status", "--json"))["generation"]
        real.run("catalog", "restore", path, "--discard", generation, "--take-over")
        real.run("catalog", "recover-versions")
        with real.client() as client:
            assert not client.get_version("m:1").retired


def test_a_refused_restore_does_not_tell_the_origin_that_the_backups_cluster_is_lost() -> None:
    with real_cluster(controllers=1) as real:

        def origin_has(pattern: str) -> bool:
            return subprocess.run(["grep", "-rqs", pattern, real.root / "origin/data"]).returncode == 0

        real.run("catalog", "backup", path := real.root / "backup")
        eventually(lambda: origin_has(f'"cluster":"{backups.check_backup(path).cluster}"'))
        set_up_afresh(real)
        with pytest.raises(AssertionError, match="add --discard"):
            real.run("catalog", "restore", path, "--take-over")
        assert not origin_has(r'"predecessors":\["')
        generation = json.loads(real.run("catalog", "status", "--json"))["generation"]
        real.run("catalog", "restore", path, "--discard", generation, "--take-over")
        eventually(lambda: origin_has(r'"predecessors":\["'))


def test_machines_that_a_new_cluster_forgot_stay_forgotten_when_the_lost_ones_backup_is_restored() -> None:
    with real_cluster(controllers=1) as real:
        for name in ("back", "gone", "stays"):
            real.join(name)
        real.await_ready("back", "gone", "stays")
        real.run("catalog", "backup", path := real.root / "backup")
        eventually(lambda: listed_at_origin(real, f'"cluster":"{backups.check_backup(path).cluster}"'))
        real.stop("gone")
        set_up_afresh(real)
        restore_over(real, path, "--take-over")
        enrol_again(real, "back")
        real.stop("back")
        real.run("declare-dead", "gone")
        real.run("forget", "back", "gone")
        eventually(lambda: listed_at_origin(real, r'\["back",.*\["gone",|\["gone",.*\["back",'), 20)
        restore_over(real, path, "--take-over")
        with real.client() as client:
            assert [each.name for each in client.machines()] == ["stays"]


def test_a_controllers_copy_from_before_a_takeover_knows_of_the_takeover_and_of_later_revocations() -> None:
    with real_cluster(controllers=1) as real:
        folder, copy = real.root / "c0", real.root / "copy"
        real.run("publish", "m:1", write_model(real.root / "source", {"a.bin": 1000}, "m"), "--warm", 0)
        real.run("catalog", "backup", first := real.root / "first")
        cluster = backups.check_backup(first).cluster
        eventually(lambda: listed_at_origin(real, f'"cluster":"{cluster}"'))
        set_up_afresh(real)
        eventually(lambda: any(folder.rglob("lasting.json")) and not any(folder.rglob("bootstrap")))
        shutil.copytree(folder, copy, ignore=shutil.ignore_patterns("data", ".*"))
        restore_over(real, first, "--take-over")
        real.run("catalog", "backup", after := real.root / "after")
        real.join("gone")
        real.await_ready("gone")
        real.stop("gone")
        real.run("forget", "gone")
        eventually(lambda: listed_at_origin(real, r'\["gone",'))

        real.stop("c0")
        shutil.rmtree(folder)
        copy.rename(folder)
        real.start("controller", "c0")

        def is_loss_accepted() -> bool:
            with suppress(AssertionError):
                real.run("catalog", "accept-loss", "c0")
                return True
            return False

        eventually(is_loss_accepted)
        real.run("catalog", "backup", second := real.root / "second")
        assert backups.check_backup(second).cluster == backups.check_backup(after).cluster
        eventually(lambda: '["gone",' in next(folder.rglob("lasting.json")).read_text())
        restore_over(real, first, "--take-over")


def test_a_file_that_the_origin_has_lost_since_the_backup_still_shows_as_lost() -> None:
    """It left no copy to mark, and the origin is away after the restore."""
    with real_cluster(controllers=1) as real, real.client() as client:
        real.run("publish", "m:1", write_model(real.root / "source", {"a.bin": 1000}, "m"), "--warm", 0)
        backup = back_up(real, "backup")
        real.stop("origin")
        for path in (real.root / "origin").rglob("*inline*"):  # Its mirror loses it too.
            path.unlink()
        real.start("origin", "origin")
        eventually(lambda: client.verify(version="m:1") and client.get_version("m:1").origin_broken)
        eventually(lambda: '"findings"' in next((real.root / "c0").rglob("lasting.json")).read_text())
        real.stop("origin")
        restore_over(real, backup)
        assert client.get_version("m:1").origin_broken
