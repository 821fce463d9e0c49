"""Servers go on without the catalog, and the catalog takes them as they are when it is back."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from random import Random
from urllib.request import urlopen

import tomli_w

from tests.support.agent.launcher import marked
from tests.support.clusters.local import eventually, publish, restart_agent, run_replicas
from tests.support.servers import engine
from tests.support.servers.crashable import run_at, write_runtimes, write_weights
from weightline.client import State


def test_a_replica_outlasts_a_crash_behind_a_long_cut_and_the_healing(up, tmp_path):
    cluster = up(machines=1, controllers=1, runtimes=write_runtimes(tmp_path))
    with cluster.client() as client:
        client.publish("m:1", write_weights(tmp_path / "source", 100_000, Random(1)))
        (plain,) = run_replicas(cluster, "m:1", runtime="crashable")
        client.scale("chat", "m:1", 1, runtime="crashable")
        (first,) = eventually(lambda: client.endpoints("chat"))
        # Its agent has heard that the replica runs once it has launched a later start.
        run_replicas(cluster, "m:1")
        answer = partial(run_at, first.endpoint)
        first_run = eventually(answer)

        cluster.fault("cut", "m0")
        eventually(lambda: client.get_start(first.id).reason)
        run_at(first.endpoint, "/crash")
        second_run = eventually(lambda: answer().replace(first_run, ""))
        client.manage("declare-dead", "m0")
        assert client.get_start(first.id).state is client.get_start(plain.id).state is State.LOST

        cluster.fault("heal", "m0")
        (adopted,) = eventually(lambda: client.endpoints("chat"))
        assert (adopted.launched_as, adopted.endpoint, adopted.gpus) == (first.id, first.endpoint, first.gpus)
        eventually(lambda: not run_at(plain.endpoint))
        restart_agent(cluster)
        assert eventually(answer) == second_run
        assert {first_run, second_run} <= set(client.logs(adopted.id).text.split())

        client.stop(first.id)  # The only id that its server knows.
        eventually(lambda: client.get_start(adopted.id).state is State.STOPPED)
        assert not answer()


def test_no_prestart_opens_a_port_that_routers_use_before_it_has_weights(up, tmp_path):
    runtime = engine.runtime(folder := tmp_path / "engine", prestart=True)
    (file := tmp_path / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": {"engine": runtime}}))
    cluster = up(machines=1, controllers=1, runtimes=str(file))
    publish(cluster, "m:1")
    with cluster.client() as client:
        client.scale("chat", "m:1", 1, runtime="engine")
        (first,) = eventually(lambda: client.endpoints("chat"))
        run_replicas(cluster, "m:1")
        cluster.fault("cut", "m0")
        eventually(lambda: client.get_start(first.id).reason)
        marked("WEIGHTLINE_MEMBER_ID", first.id)[0].kill()
        log = cluster.layout.log("m0")
        eventually(lambda: engine.notes(folder, "start")[1:] or "is not run again" in log.read_text())
        assert len(engine.notes(folder, "start")) == 1
        cluster.fault("heal", "m0")
        eventually(lambda: client.get_start(first.id).state is State.FAILED)


def test_no_server_answers_at_a_replicas_port_without_its_attachments(up, tmp_path):
    runtime = engine.runtime(folder := tmp_path / "engine")
    (file := tmp_path / "runtimes.toml").write_text(tomli_w.dumps({"runtimes": {"engine": runtime}}))
    cluster = up(machines=1, controllers=1, runtimes=str(file))
    for version in ("m:1", "lora:1"):
        publish(cluster, version)
    with cluster.client() as client:
        client.wait_for_deployment(client.scale("chat", "m:1", 1, runtime="engine"))
        client.wait_for_deployment(client.scale("other", "m:1", 1, runtime="engine"))
        (other,) = client.endpoints("other")
        client.attach("chat", "sql", "lora:1")
        (first,) = eventually(lambda: client.endpoints("chat", attached="sql"))
        run_replicas(cluster, "m:1")
        cluster.fault("cut", "m0")
        eventually(lambda: client.get_start(first.id).reason)
    (folder / "hold-attach").touch()
    marked("WEIGHTLINE_START_ID", first.id)[0].kill()
    # Another replica ends later, so its new server shows that the agent has had the time.
    eventually(lambda: not marked("WEIGHTLINE_START_ID", first.id))
    marked("WEIGHTLINE_START_ID", other.id)[0].kill()
    eventually(lambda: engine.notes(folder, "start")[2:] and answers(other))
    assert len(engine.notes(folder, "start")) == 3 and not answers(first)
    cluster.fault("heal", "m0")
    (folder / "hold-attach").unlink()
    with cluster.client() as client:
        eventually(lambda: [each for each in client.endpoints("chat", attached="sql") if each.id != first.id])


def answers(start) -> bool:
    with suppress(OSError), urlopen(f"http://{start.endpoint}/", timeout=30):
        return True
    return False


def test_after_a_power_cut_no_read_shows_a_dead_replica_as_well(up):
    cluster = up(machines=1, controllers=1)
    publish(cluster, "m:1")
    with cluster.client() as client:
        client.scale("chat", "m:1", 1)
        (first,) = eventually(lambda: client.endpoints("chat"))
        (plain,) = client.start("m:1", 1)
        eventually(lambda: client.get_start(plain.id).state == "running")
    cluster.fault("kill", "c0", "m0")
    cluster.fault("restart", "c0")
    with cluster.client() as client, ThreadPoolExecutor() as pool:
        listed, read = pool.submit(lambda: list(client.starts())), pool.submit(client.get_start, plain.id)
        assert client.get_start(first.id).reason and read.result().reason
        assert [bool(each.reason) for each in listed.result()] == [True, True]
