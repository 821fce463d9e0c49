"""A restore stops no server, whatever the backup says of its machine."""

import asyncio
import json
import shutil
from contextlib import closing, suppress
from pathlib import Path

import psutil

from tests.agent.scene import SPEC
from tests.conftest import Up
from tests.controller.test_sessions import call, next_of
from tests.support.clusters import PATIENCE_S, eventually, publish, run_replicas, weightline_json, write_model
from tests.support.real_cluster import RealCluster, real_cluster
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
        channel.send(Report("m", orders.machine.incarnation, 1, orders.generation, orders.revision, (held,)))
        assert (await next_of(heard, Orders)).starts
        await asyncio.to_thread(publish, cluster, "late:1", warm=0)
        sent = await asyncio.wait_for(next_of(heard, Manifests), PATIENCE_S)
        assert [each.version for each in sent.manifests] == ["late:1"]


def set_up_afresh(real: RealCluster) -> None:
    """Loses the controller and the folder that `init` made, and keeps the origin's data."""
    for name in ("c0", "origin"):
        real.stop(name)
    data = (real.root / "origin/data").rename(real.root / "data")
    for name in ("c0", "origin", "setup"):
        shutil.rmtree(real.root / name)
    real.command(
        "init", "--dir", real.setup, "--controller", real.host("c0"), "--origin", real.host("origin")
    )
    for name in ("c0", "origin"):
        (real.setup / name).rename(real.root / name)
    data.rename(real.root / "origin/data")
    real.start_control_plane()


def enrol_again(real: RealCluster, name: str) -> None:
    real.stop(name)
    shutil.rmtree(real.root / name / "credentials")
    real.join(name)
    real.await_ready(name)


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
            running = psutil.process_iter(["environ"])
            return {p.pid for p in running if (p.info["environ"] or {}).get("WEIGHTLINE_START_ID") in starts}

        def restore() -> None:
            generation = json.loads(real.run("catalog", "status", "--json"))["generation"]
            real.run("catalog", "restore", real.root / "backup", "--discard", generation)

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
