"""Commands and calls say what they wait for, what they lack, and whether they succeeded."""

import asyncio
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.clusters.local import eventually, publish, weightline
from weightline.client import Code, WeightlineError


@pytest.fixture(scope="module")
def cluster(shared_up):
    cluster = shared_up(machines=1, controllers=1)
    publish(cluster, "m:1", warm=0)
    return cluster


@pytest.mark.parametrize(
    "words",
    ["stop", "cordon", "drain m0 --within soon", "start m:1 --param a", "attach a b", "token ci", "strat"],
)
def test_a_wrong_command_line_exits_with_2(cluster, words):
    result = weightline(*words.split(), cluster=cluster)
    assert result.returncode == 2 and result.stderr.endswith("[bad_request]\n")


def first_words(cluster, *words: str) -> str:
    command = [sys.executable, "-m", "weightline", "--cluster", cluster.layout.root, *words]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as cli:
        try:
            return cli.stderr.readline()
        finally:
            cli.kill()


@pytest.mark.parametrize(
    "words", ["changes --deployment typo", "changes --principal typo", "endpoints typo --follow"]
)
def test_a_filter_that_names_nothing_is_pointed_out(cluster, words):
    assert "'typo'" in first_words(cluster, *words.split())


def test_a_start_that_was_given_up_cannot_undo_a_later_stop(cluster, monkeypatch):
    client, held = cluster.client(), []

    def hold(call, _):
        held.append(call)
        raise WeightlineError(Code.CATALOG_UNAVAILABLE, "no answer")

    with monkeypatch.context() as patch, pytest.raises(WeightlineError, match="the outcome is unknown"):
        patch.setattr(client._access.current().controllers, "ask", hold)
        client.start("m:1", key="mine")
    client.stop(version="m:1")
    with pytest.raises(WeightlineError):
        client._access.current().controllers.ask(held[0])
    assert not list(client.starts(state="live"))
    assert len(client.stop(start.id for start in client.start("m:1", key="mine"))) == 1


def test_waits_give_their_reason_and_a_lost_server_does_not_count_as_stopped(up):
    cluster = up(machines=2, controllers=1)
    publish(cluster, "m:1", warm=0), publish(cluster, "m:2", warm=0)
    client = cluster.client()
    (start,) = client.wait(client.start("m:1", machine="m0"))
    assert weightline("fault", "--dir", cluster.layout.root, "cut", "m0", "origin").returncode == 0
    assert first_words(cluster, "start", "m:2", "--machine", "m1").startswith("waiting: ")
    command = [
        sys.executable,
        "-m",
        "weightline",
        "--cluster",
        cluster.layout.root,
        "stop",
        start.id,
        "--wait",
    ]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as cli:
        assert start.id in cli.stderr.readline()
        eventually(lambda: weightline("declare-dead", "m0", cluster=cluster).returncode == 0)
        assert "may still run" in cli.stderr.read()
    assert cli.returncode == 1


def test_a_stop_fails_for_a_server_that_was_lost_earlier_until_that_has_gone(up):
    cluster = up(machines=1, controllers=1)
    publish(cluster, "m:1", warm=0), publish(cluster, "m:2", warm=0)
    client = cluster.client()
    (start,) = client.wait(client.start("m:1"))
    client.wait_for_deployment(client.scale("chat", "m:2", 1, drain_s=0))
    cluster.fault("cut", "m0")
    eventually(lambda: weightline("declare-dead", "m0", cluster=cluster).returncode == 0)
    by_id, by_version = ("stop", start.id, "--wait"), ("stop", "--version", "m:1", "--wait")
    for words in by_version, by_id, ("scale", "chat", "--delete", "--wait"):
        result = weightline(*words, cluster=cluster)
        assert result.returncode == 1 and "may still run" in result.stderr
    cluster.fault("heal", "m0")
    eventually(lambda: client.get_machine("m0").state == "ready")
    assert [weightline(*words, cluster=cluster).returncode for words in (by_id, by_version)] == [0, 0]


async def test_the_sites_that_a_list_lacks_stay_known_to_its_thread(cluster, monkeypatch):
    client = cluster.client()
    replies = iter((b'{"items": [], "unanswered": ["ohio"]}', b'{"items": []}'))
    monkeypatch.setattr(
        client._access.current().controllers, "ask", lambda *_: type("Answer", (), {"body": next(replies)})
    )
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
    await asyncio.to_thread(client.at("all").endpoints)
    await asyncio.to_thread(client.lookup, ["s"])
    assert await asyncio.to_thread(lambda: client.unanswered) == ("ohio",)
