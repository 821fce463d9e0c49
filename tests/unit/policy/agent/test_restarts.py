"""A deployment's server is run again only while the catalog does not answer."""

from functools import partial

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.scene import MB, Scene
from weightline.policy.agent import events
from weightline.policy.agent.restarts import MOST_RESTARTS
from weightline.records.custody import CustodyOrders
from weightline.records.loads import MAIN, Goal, Step, Wanted
from weightline.records.reasons import Code
from weightline.records.reports import Phase
from weightline.records.starts import Member, State


def crashed(wanted: tuple[Wanted, ...] = (), has_port: bool = True, **fields: object) -> tuple[Scene, str]:
    scene = Scene()
    scene.custody = CustodyOrders()
    name = scene.run(manifest_of("a:1", a=10 * MB), (0,))
    scene.manifests["lora:1"], scene.attachments = manifest_of("lora:1", lora=MB), {name: wanted}
    scene.change(name, **{"deployment": "chat", "endpoint": "m0:15001" if has_port else None} | fields)
    scene.settle()
    scene.agent.end_server(name)
    return scene, name


def tick(scene: Scene, seconds: float, orders_age_s: float = 0.0) -> None:
    scene.now += seconds
    scene.agent.tell(events.Tick(orders_age_s=orders_age_s))
    scene.settle(scene.agent.read_chores)


def test_it_ends_as_soon_as_the_catalog_has_heard():
    scene, name = crashed()
    tick(scene, 1)
    scene.change(name, reason=scene.holding(name).reason)
    assert (scene.phase(name), scene.holding(name).reason.message) == (Phase.EXITED, "it exited")
    tick(scene, 60, orders_age_s=60)
    assert scene.agent.launches == [name]


@pytest.mark.parametrize(("seconds", "orders_age_s"), [(1.5, 0), (0, 5)])
def test_it_runs_again_in_its_place_and_is_offered_only_once_it_is_ready(seconds, orders_age_s):
    scene, name = crashed()
    tick(scene, seconds, orders_age_s)
    again = scene.agent.servers[name].start
    assert (again.gpus, again.endpoint) == ((0,), "m0:15001")
    for _ in range(2):
        assert (scene.phase(name), scene.holding(name).reason.cause) == (Phase.STARTING, "restarting")
        scene.crash()
        scene.settle(scene.agent.disk_chores)
    scene.settle()
    assert (scene.phase(name), scene.holding(name).reason) == (Phase.READY, None)


def test_the_restarts_are_bounded():
    scene, name = crashed()
    for _ in range(MOST_RESTARTS):
        tick(scene, 2)
        scene.agent.end_server(name)
    assert scene.phase(name) is Phase.EXITED


@pytest.mark.parametrize("silently", [False, True])
def test_none_runs_on_a_copy_that_was_damaged_since(silently):
    scene, name = crashed()
    scene.agent.corrupt("a", silently)
    tick(scene, 2)
    scene.settle()
    assert scene.agent.launches == [name] and scene.holding(name).reason.code is Code.DISK_ERROR


@pytest.mark.parametrize("is_rotten", [False, True])
def test_a_direct_reader_runs_again_as_soon_as_its_disk_has_been_read_and_found_right(is_rotten):
    scene = Scene()
    scene.custody = CustodyOrders()
    name = scene.queue(manifest_of("a:1", a=200 * MB), (0,), runtime="direct")
    scene.settle()
    scene.place(name)
    scene.settle()
    scene.change(name, state=State.RUNNING, deployment="chat", endpoint="m0:15001")
    if is_rotten:
        scene.agent.rot_beneath("a")
    scene.agent.end_server(name)
    tick(scene, 2)
    assert scene.agent.launches == [name] * (1 if is_rotten else 2)


@pytest.mark.parametrize(
    "fields",
    [
        {"deployment": None},
        {"member": Member("group", 0)},
        {"has_turn": True},
        {"yields_to": "another"},
        {"state": State.STOPPING, "stop_at": 1e9},
    ],
)
def test_no_other_start_is_run_again(fields):
    scene, name = crashed(**fields)
    assert scene.phase(name) is Phase.EXITED


@pytest.mark.parametrize("is_lost", [False, True])
def test_an_end_that_is_ordered_meanwhile_holds(is_lost):
    scene, name = crashed()
    scene.drop(name) if is_lost else scene.change(name, state=State.STOPPING)
    tick(scene, 5)
    assert scene.agent.launches == [name] and not scene.agent.state.holdings.pinned()


def test_none_opens_a_port_at_which_routers_expect_an_attachment():
    scene, name = crashed(wanted=(Wanted("lora", "lora:1", 1),))
    tick(scene, 2)
    scene.settle()
    assert scene.agent.launches == [name] and scene.phase(name) is Phase.EXITED


def test_one_with_no_port_is_given_its_attachments_again_with_no_new_orders():
    scene, name = crashed(wanted=(Wanted("lora", "lora:1", 1),), has_port=False)
    tick(scene, 2)
    scene.settle()
    assert [(load.name, load.step) for load in scene.holding(name).loads] == [("lora", Step.LOADED)]


def test_it_runs_again_while_it_waits_for_its_turn_to_reload():
    scene, name = crashed(reload=Wanted(MAIN, "lora:1", 1, Goal.STAGED))
    tick(scene, 2)
    scene.settle()
    assert (scene.phase(name), scene.holding(name).loads[0].step) == (Phase.READY, Step.STAGED)


def test_the_attachment_in_whose_hook_it_ended_is_blamed_and_not_given_to_it_again():
    scene, name = crashed()
    agent = scene.agent
    tick(scene, 2)
    scene.settle()
    scene.attachments[name] = Wanted("first", "lora:1", 1), Wanted("next", "lora:1", 2)
    scene.send_orders()
    scene.settle(lambda: [*agent.disk_chores(), *agent.fetch_chores(), *agent.read_chores()])
    assert [load.step for load in scene.holding(name).loads] == [Step.LOADING, Step.WAITING]
    agent.end_server(name)
    tick(scene, 2)
    scene.settle()
    first, other = scene.holding(name).loads
    assert (first.step, first.reason.cause, other.step) == (Step.GONE, "hook_failed", Step.LOADED)


def crashed_while_resident(runtime: str, has_rotted: bool) -> tuple[Scene, str]:
    scene = Scene(2000 * MB, memory_bytes=1000 * MB)
    scene.custody = CustodyOrders()
    name = scene.queue(manifest_of("m:1", a=600 * MB), runtime=runtime)
    for step in (scene.place, partial(scene.change, state=State.RUNNING, deployment="chat")):
        scene.wait(100)
        scene.settle()
        step(name)
    scene.wait(100)
    scene.settle()
    if has_rotted:
        scene.agent.rot_beneath("a")
    scene.wait(1)
    scene.agent.end_server(name)
    return scene, name


@pytest.mark.parametrize("runtime", ["engine", "held", "cached", "prestart"])
@pytest.mark.parametrize("has_rotted", [False, True])
def test_routers_reach_it_at_once_so_its_disk_is_read_first_unless_it_can_be_shielded(runtime, has_rotted):
    scene, name = crashed_while_resident(runtime, has_rotted)
    tick(scene, 2)
    scene.settle()
    assert scene.agent.launches == [name] * (1 if has_rotted and runtime == "engine" else 2)


@pytest.mark.parametrize("runtime", ["held", "cached", "prestart"])
@pytest.mark.parametrize("has_rotted", [False, True])
def test_its_disk_is_read_first_if_its_pages_cannot_be_locked(runtime, has_rotted):
    scene, name = crashed_while_resident(runtime, has_rotted)
    scene.agent.can_lock = False
    tick(scene, 2)
    scene.settle()
    assert scene.agent.launches == [name] * (1 if has_rotted else 2)


def test_its_disk_is_read_first_if_the_lock_is_lost_during_the_last_check():
    scene, name = crashed_while_resident("held", has_rotted=True)
    tick(scene, 2)
    scene.settle(scene.agent.server_chores)
    scene.agent.kill_mapper()
    scene.settle()
    assert scene.agent.launches == [name] and scene.holding(name).reason.code is Code.DISK_ERROR


@pytest.mark.parametrize("runtime", ["engine", "held"])
def test_nothing_stays_locked_once_its_disk_has_been_read(runtime):
    scene, name = crashed_while_resident(runtime, has_rotted=False)
    for seconds in (2, 200):
        tick(scene, seconds)
        scene.settle()
    assert scene.phase(name) is Phase.READY and not any(scene.agent.locked.values())


def test_another_starts_check_does_not_launch_it_before_its_lock():
    scene, name = crashed_while_resident("held", has_rotted=False)
    tick(scene, 2)
    other = scene.queue(scene.manifests["m:1"], runtime="held")
    scene.settle(scene.agent.read_chores)
    assert scene.phase(other) is Phase.PINNED and scene.agent.launches == [name]


@pytest.mark.parametrize("runtime", ["held", "cached", "prestart"])
@pytest.mark.parametrize("has_rotted", [False, True])
def test_it_stands_still_from_the_loss_of_its_lock_until_its_disk_is_found_right(runtime, has_rotted):
    scene, name = crashed_while_resident(runtime, has_rotted)
    tick(scene, 2)
    scene.settle(lambda: [] if name in scene.agent.servers else scene.agent.chores())
    server = scene.agent.servers[name]
    assert server.unconfirmed and not server.is_paused
    scene.agent.kill_mapper()
    assert server.is_paused
    scene.settle()
    assert (server.is_paused, scene.phase(name)) == (has_rotted, Phase.EXITED if has_rotted else Phase.READY)


def test_it_is_not_given_an_attachment_again_before_that_is_locked_or_read():
    scene, name = crashed_while_resident("held", has_rotted=False)
    tick(scene, 2)
    scene.manifests["lora:1"] = manifest_of("lora:1", lora=300 * MB)
    scene.attachments[name] = (Wanted("lora", "lora:1", 1),)
    scene.send_orders()
    for _ in range(3):
        scene.settle()
        scene.wait(200)
    assert scene.holding(name).loads[0].step is Step.LOADED
    scene.wait(1)
    scene.agent.end_server(name)
    tick(scene, 2)
    while chores := scene.agent.chores():
        chores[0]()
        for load in (load for each in scene.agent.servers.values() for load in each.loads.values()):
            if load.unconfirmed and load.asked.goal is Goal.LOADED:
                assert {*load.files.values()} <= scene.agent._locked_files()
    assert scene.holding(name).loads[0].step is Step.LOADED
