"""A start whose room waits for the checks of its victims runs from memory, and its copy is written later."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.agent.fake_disk import Weights
from tests.support.policy.custody import MB, Cluster
from tests.support.policy.rebuilding import Releases, release, weights_of
from weightline.policy.agent import actions, events
from weightline.policy.agent.layout import DiskBudget, backing_of, copy_path, manifest_path
from weightline.policy.agent.store import RETRY_REMOVAL_S
from weightline.records import commands
from weightline.records.guidance import Guidance
from weightline.records.levels import MEMORY_FIRST_LEVEL
from weightline.records.starts import StartSpec, State

OLD = [f"old:{n}" for n in range(3)]
NEW = manifest_of("new:1", new=500 * MB, config=100)


def full(machines: int = 1, memory_bytes: int = 600 * MB) -> Cluster:
    """The disk of m0 has 1,000 MB, and last copies of 290 MB each. The origin then stops answering."""
    models = (manifest_of(name, **{name.replace(":", ""): 290 * MB}) for name in OLD)
    cluster = Cluster(machines, *models, NEW, manifest_of("next:1", next=500 * MB), memory_bytes=memory_bytes)
    for version in OLD:
        cluster.cache(version, "m0")
    cluster.answer = lambda _: False
    return cluster


def serving(machines: int = 1) -> tuple[Cluster, str]:
    cluster = full(machines)
    start = cluster.start("new:1", "m0")
    cluster.run(1.5)
    assert cluster.latest(start).state is State.RUNNING and cluster.nodes["m0"].held == {*OLD, "new:1"}
    return cluster, start


def stop(cluster: Cluster, start: str) -> None:
    cluster.submit(commands.StopStarts((start,)))
    cluster.run(1)


def is_on_disk(cluster: Cluster) -> bool:
    agent = cluster.nodes["m0"].agent
    is_alone = not (agent.disk.memory or agent.state.store.usage.deltas)
    return is_alone and agent.is_whole(NEW) and "new:1" in cluster.nodes["m0"].held


def test_it_is_no_custodian_until_it_is_written_and_then_moves_to_the_disk_with_no_gap():
    cluster, start = serving()
    cluster.run(20)
    assert not (cluster.custodians("new:1") or cluster.state.inventories["m0"].outlasts_reboot("new:1"))
    del cluster.answer
    cluster.run(1)
    gone = {*OLD} - cluster.nodes["m0"].held
    assert len(gone) == 2 and gone <= {version for _, version in cluster.origin_reads}
    assert cluster.custodians("new:1") == ["m0"]
    agent, changes = cluster.nodes["m0"].agent, []
    cluster.on_change = lambda _: changes.append(cluster.custodians("new:1"))
    hashed = len(agent.hashed)
    stop(cluster, start)
    assert is_on_disk(cluster) and all(each == ["m0"] for each in changes)
    assert agent.fetched.count("new") == 1 and "new" not in agent.hashed[hashed:]


def test_the_checks_give_way_to_fetches_once_no_start_waits_for_them():
    cluster, _ = serving()
    cluster.nodes["m0"].asked.clear()
    store = cluster.nodes["m0"].agent.state.store
    for version in OLD[:2]:
        cluster.nodes["m0"].agent.tell(events.LookedElsewhere(version, called_off=True))
    assert [check.asked.ahead for check in store.last_copies._checks.values()] == [True, True]


def test_it_feeds_other_machines():
    cluster, _ = serving(2)
    cluster.lost.add("new")
    start = cluster.start("new:1", "m1")
    cluster.run(1)
    assert cluster.latest(start).state is State.RUNNING and cluster.custodians("new:1") == ["m1"]


@pytest.mark.parametrize("lost", [1, 2])
def test_a_victim_that_fails_its_check_stays_and_the_server_runs_on(lost):
    cluster, start = serving()
    cluster.lost |= {f"old{n}" for n in range(lost)}
    del cluster.answer
    cluster.run(100)
    assert cluster.latest(start).state is State.RUNNING
    assert cluster.nodes["m0"].held == {*(OLD[:1] if lost == 1 else OLD), "new:1"}
    assert len(cluster.origin_reads) <= 12
    stop(cluster, start)
    assert is_on_disk(cluster) == (lost == 1) and not cluster.nodes["m0"].agent.disk.memory
    assert lost == 1 or ("m0", "new:1") in cluster.origin_reads


def test_an_origin_that_is_away_is_asked_at_a_limited_pace():
    cluster, _ = serving()
    asked, node = [], cluster.nodes["m0"]
    node.agent.look_elsewhere = lambda version: (asked.append(version), node.asked.append(version))
    cluster.origin_is_away = True
    del cluster.answer
    cluster.run(120)
    assert 0 < len(asked) <= 20
    cluster.origin_is_away = False
    cluster.run(35)
    assert cluster.custodians("new:1") == ["m0"]


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize("fault", ["crash", "reboot", "rot"])
def test_a_fault_costs_it_only_before_it_is_written(fault, is_written):
    cluster, start = serving()
    agent = cluster.nodes["m0"].agent
    if is_written:
        del cluster.answer
        cluster.run(1)
    if fault == "rot":
        agent.disk.find(f"{copy_path('new:1')}/w/new").content = Weights(500 * MB, None)
        agent.tell(events.VerifyAsked(0, "new:1"))
    else:
        if fault == "reboot":
            agent.lose_power(Random(1), survival=0)
        cluster.restart("m0")
    cluster.run(2)
    assert (cluster.latest(start).state is State.RUNNING) == (fault == "crash")
    assert is_written or {*OLD} <= cluster.nodes["m0"].held
    vars(cluster).pop("answer", None)
    stop(cluster, start)
    cluster.run(2)
    assert is_on_disk(cluster) == (is_written or fault == "crash") and not agent.disk.memory
    assert agent.fetched.count("new") == 1


def rot_on_disk(cluster: Cluster) -> None:
    file = cluster.nodes["m0"].agent.disk.find(f"{copy_path(backing_of('new:1'))}/w/new")
    file.content = file.synced = Weights(500 * MB, None)


def test_a_custodian_vouches_for_its_disk_and_not_for_its_memory():
    cluster, _ = serving(2)
    del cluster.answer
    cluster.cache("new:1", "m1")
    cluster.run(5)
    assert cluster.custodians("new:1") == ["m0", "m1"]
    rot_on_disk(cluster)
    cluster.answer, agent = lambda _: False, cluster.nodes["m0"].agent
    cluster.start("next:1", "m1")
    cluster.run(5)
    files = agent.disk.files(copy_path(backing_of("new:1")))
    assert files["w/new"].content == Weights(500 * MB, "new") and agent.state.store.damaged_files == 1


def test_a_verify_that_the_move_overtakes_still_reads_the_disk():
    cluster, start = serving()
    del cluster.answer
    cluster.run(1)
    rot_on_disk(cluster)
    agent = cluster.nodes["m0"].agent
    agent.tell(events.VerifyAsked(7, "new:1"))
    while not agent.state.verifier._verifications[0].checked:
        cluster.work("m0")
    agent.read_chores = list
    stop(cluster, start)
    del agent.read_chores
    cluster.run(1)
    assert [(each.question, each.damaged) for each in agent.answers] == [(7, ("new:1",))]


@pytest.mark.parametrize("then", ["start", "rest"])
def test_a_move_that_fails_keeps_no_start_from_the_disk_and_is_tried_again(then):
    cluster, start = serving()
    del cluster.answer
    cluster.run(1)
    take, failed = (disk := cluster.nodes["m0"].agent.disk).take, []

    def full_once(step: actions.Step) -> None:
        if isinstance(step, actions.MakeFolder) and not failed:
            failed.append(step)
            raise OSError("full")
        take(step)

    disk.take = full_once
    # The survey that follows takes its last use from this, and would find it long idle.
    disk.find(manifest_path("new:1")).modified = round(cluster.now * 1e9)
    stop(cluster, start)
    assert failed and disk.memory
    if then == "start":
        start = cluster.start("next:1", "m0")
        cluster.run(2)
        assert cluster.latest(start).state is State.RUNNING and not disk.memory
    else:
        cluster.run(RETRY_REMOVAL_S)
        assert is_on_disk(cluster)


@pytest.mark.parametrize("is_wanted", [True, False])
def test_a_fetch_into_memory_resumes_after_a_crash(is_wanted):
    cluster = full()
    agent = cluster.nodes["m0"].agent
    chores = agent.fetch_chores
    agent.fetch_chores = lambda: [] if "config" in agent.fetched else chores()
    start = cluster.start("new:1", "m0")
    cluster.run(1.5)
    assert agent.disk.memory and "new" not in agent.fetched
    del agent.fetch_chores
    if not is_wanted:
        cluster.submit(commands.StopStarts((start,)))
    cluster.restart("m0")
    cluster.run(1)
    assert (cluster.latest(start).state is State.RUNNING) == is_wanted == bool(agent.disk.memory)
    assert agent.fetched.count("config") == 1


@pytest.mark.parametrize("survival", [0, 0.5, 1])
def test_no_loss_of_power_during_the_move_loses_the_copy(survival):
    for steps in range(100):
        cluster, start = serving()
        del cluster.answer
        cluster.run(1)
        cluster.submit(commands.StopStarts((start,)))
        agent = cluster.nodes["m0"].agent
        while cluster.deliver("m0") or agent.servers:
            cluster.work("m0")
        if not all(cluster.work("m0") for _ in range(steps)):
            break
        agent.lose_power(Random(steps), survival)
        cluster.restart("m0")
        cluster.run(2)
        assert is_on_disk(cluster) and agent.fetched.count("new") == 1, steps
    assert 10 < steps < 99


@pytest.mark.parametrize("why", ["budget", "tmpfs", "older controllers", "direct reads", "outside server"])
def test_it_waits_as_before_where_memory_will_not_do(why):
    cluster = full(memory_bytes=(499 if why == "budget" else 600) * MB)
    take = (disk := cluster.nodes["m0"].agent.disk).take

    def without_memory(step: actions.Step) -> None:
        if isinstance(step, actions.MakeInMemory):
            raise OSError("full")
        take(step)

    disk.take = without_memory if why == "tmpfs" else take
    cluster.format = MEMORY_FIRST_LEVEL - (why == "older controllers")
    runtime = {"direct reads": "direct", "outside server": "pin"}.get(why)
    node = cluster.nodes["m0"]
    node.spec = replace(node.spec, runtimes={**node.spec.runtimes, "direct": (), "pin": ()})
    cluster.restart("m0")
    cluster.run(1)
    spec = StartSpec("new:1", 1, runtime=runtime, machine="m0")
    (start,) = cluster.submit(commands.CreateStarts("key", spec, 1)).starts
    cluster.run(3)
    assert cluster.latest(start.name).state is State.QUEUED and not disk.memory
    assert node.agent.head_starts
    del cluster.answer
    cluster.run(1)
    assert cluster.latest(start.name).state is State.RUNNING and is_on_disk(cluster)


@pytest.mark.parametrize(("read_mb", "in_memory"), [(10, True), (150, False)])
def test_it_takes_no_memory_if_its_head_start_outlasts_the_checks(read_mb, in_memory):
    cluster = full()
    agent = cluster.nodes["m0"].agent
    agent.state.store.fetch_bytes_per_s = 50 * MB
    cluster.start("new:1", "m0")
    cluster.run(0.5)
    for step in (1, 2):
        cluster.run(0.5)
        agent.tell(events.Confirming(OLD[0], step * read_mb * MB))
    cluster.run(0.5)
    assert bool(agent.disk.memory) == in_memory != bool(agent.head_starts)


def test_a_start_that_finds_no_memory_gets_the_room_before_a_copy_that_only_has_to_be_written():
    cluster, first = serving()
    stop(cluster, first)
    start = cluster.start("next:1", "m0")
    cluster.run(1)
    del cluster.answer
    cluster.run(1)
    assert cluster.latest(start).state is State.RUNNING
    assert "next:1" not in cluster.state.inventories["m0"].in_memory


def test_a_kept_copy_is_one_on_a_disk_if_any_machine_has_that():
    cluster, _ = serving(2)
    cluster.cache("new:1", "m1")
    for name in ("m1", "m0"):
        cluster.submit(commands.WarmVersion("new:1", 1, True))
        cluster.run(1)
        assert [lease.machine for lease in cluster.state.leases.values()] == ["m1"], name


@pytest.mark.parametrize("memory_bytes", [0, 1000 * MB])
def test_a_rebuild_whose_orders_overtake_its_guidance_takes_only_its_delta(memory_bytes):
    cluster = Releases(1, manifest_of("cold:1", cold=200 * MB), cap_bytes=520 * MB)
    cluster.memory_bytes = memory_bytes
    cluster.restart("m0")
    cluster.run(1)
    for version in ("cold:1", "hot:0"):
        cluster.cache(version, "m0")
    cluster.answer, node = lambda _: False, cluster.nodes["m0"]
    cluster.start("hot:0", "m0")
    start = cluster.start("hot:1", "m0")
    while node.down and not isinstance(node.down[0], Guidance):
        cluster.deliver("m0")
    late = [each for each in node.down if isinstance(each, Guidance)]
    for each in [each for each in node.down if not isinstance(each, Guidance | float)]:
        node.agent.tell(each)
    node.down.clear()
    assert node.agent.state.store.usage.head_start
    node.down += late
    cluster.run(9.5)
    assert (cluster.latest(start).state is State.RUNNING) == bool(memory_bytes)
    assert "hot:1~d" in cluster.deltas_on("m0")
    del cluster.answer
    cluster.run(2)
    assert cluster.latest(start).state is State.RUNNING and not cluster.downloaded("m0") & weights_of(1)


def test_a_rebuild_whose_delta_waits_for_room_too_is_not_fetched_whole_meanwhile():
    store_bytes = DiskBudget.of_cap(520 * MB).store_bytes
    cold = manifest_of("cold:1", cold=store_bytes - release(0).bytes - 200_000)
    cluster = Releases(1, cold, cap_bytes=520 * MB)
    cluster.memory_bytes = 1000 * MB
    cluster.restart("m0")
    cluster.run(1)
    cluster.answer = lambda _: False
    cluster.cache("cold:1", "m0")
    cluster.start("hot:0", "m0")
    cluster.run(1)
    start = cluster.start("hot:1", "m0")
    cluster.run(9.5)
    assert not cluster.deltas_on("m0")
    del cluster.answer
    cluster.run(2)
    assert cluster.latest(start).state is State.RUNNING and not cluster.downloaded("m0") & weights_of(1)
