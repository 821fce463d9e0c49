"""A copy that has every file counts, even while it is in write-back or a stray file has withdrawn it."""

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.policy.custody import MB
from tests.support.policy.rebuilding import Releases
from weightline.policy.agent import events
from weightline.records import commands
from weightline.records.deadlines import Deadline
from weightline.records.starts import State

RARE = manifest_of("rare:1", rare=100 * MB)


def serving() -> Releases:
    cluster = Releases(2, RARE, count=1)
    cluster.start("rare:1", "m0")
    cluster.run(2)
    return cluster


def with_a_stray_file() -> Releases:
    agent = (cluster := serving()).nodes["m0"].agent
    agent.disk.write(stray := "copies/rare@1/.swp", b"x")
    (server,) = agent.servers.values()
    server.files[stray] = agent.disk.find(stray)
    agent.tell(events.VerifyAsked(1, None))
    cluster.run(1)
    assert not cluster.holders("rare:1")
    return cluster


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("danger", ["loss", "deadline"])
def test_a_last_copy_with_a_stray_file_is_rescued_from_under_its_server(danger, restarts):
    cluster = with_a_stray_file()
    if restarts:
        cluster.restart("m0")
    if danger == "loss":
        cluster.keep("rare:1", "lost")
    else:
        cluster.submit(commands.DrainBy(("m0",), Deadline("spot", cluster.now + 600, 600)))
    cluster.run(5)
    assert cluster.holders("rare:1") == ["m1"]


@pytest.mark.parametrize("asked", ["rare:1", None])
def test_verify_asks_the_machine_of_a_withdrawn_copy(asked):
    assert with_a_stray_file().state.with_files_of(asked) == ["m0"]


def test_a_copy_in_write_back_feeds_a_start_once_the_origin_has_lost_it():
    cluster = serving()
    listed = cluster.state.inventories["m0"]
    unsynced = replace(listed, sequence=listed.sequence + 1, versions=(), unsynced=("rare:1",))
    cluster.nodes["m0"].up.append(unsynced)
    cluster.lost.add("rare")
    cluster.run(1)
    assert not cluster.state.sources("rare:1")
    start = cluster.start("rare:1", "m1")
    cluster.run(10)
    assert cluster.latest(start).state is State.RUNNING


def test_a_lost_version_is_rescued_from_the_copy_of_a_retired_one_with_its_files():
    cluster = Releases(2, RARE, replace(RARE, version="rare:rc"), count=1)
    cluster.cache("rare:rc", "m0")
    cluster.submit(commands.RetireVersion("rare:rc"))
    cluster.keep("rare:1", "lost")
    cluster.submit(commands.DrainBy(("m0",), Deadline("spot", cluster.now + 60, 60)))
    cluster.run(10)
    assert "m1" in cluster.holders("rare:1")
