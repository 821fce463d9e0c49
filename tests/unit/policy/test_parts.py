"""A part is placed, fed, kept and given up as a copy of its own, and is never taken for the whole."""

from collections import Counter

from tests.support.agent.fake_agent import manifest_of
from tests.support.policy.custody import MB, Cluster
from weightline.records import commands
from weightline.records.names import part_of
from weightline.records.parts import part_manifests
from weightline.records.reasons import Code
from weightline.records.starts import Start, StartSpec, State
from weightline.records.versions import Damage

MODEL = manifest_of("big:1", common=100 * MB, notes=100, r0=200 * MB, r1=200 * MB, r2=200 * MB)
OTHER = manifest_of("other:1", other=450 * MB)
PARTS = (("w/r0",), ("w/r1",), ("w/r2",))
NAMES = ["big:1~0", "big:1~1", "big:1~2"]


def fleet(machines: int, cap_bytes: int = 1000 * MB) -> Cluster:
    return Cluster(machines, MODEL, OTHER, cap_bytes=cap_bytes, parts={"big:1": PARTS})


def ask(cluster: Cluster, replicas: int = 1, **spec) -> list[Start]:
    return list(cluster.submit(commands.CreateStarts("", StartSpec("big:1", 8, **spec), replicas)).starts)


def run_once(cluster: Cluster, **spec) -> list[str]:
    """Returns the machines by rank."""
    (replica,) = ask(cluster, **spec)
    cluster.run(2)
    assert cluster.latest(replica.name).state is State.RUNNING, cluster.latest(replica.name)
    machines = [member.machine for member in cluster.state.bookings(cluster.latest(replica.name))]
    cluster.submit(commands.StopStarts((replica.name,)))
    cluster.run(1)
    return machines


def held(cluster: Cluster) -> Counter[str]:
    return Counter(name for node in cluster.nodes.values() for name in node.held)


def origin_readers(cluster: Cluster) -> Counter[tuple[str, int]]:
    """How many machines are told to read each stripe of each tree from the origin."""
    plans = {}
    for name, node in cluster.nodes.items():
        for message in node.down:
            plans |= {(name, tree): plan for tree, plan in getattr(message, "plans", {}).items()}
    assert plans
    routes = ((tree, *each) for (_, tree), plan in plans.items() for each in enumerate(plan.routes))
    return Counter((tree, stripe) for tree, stripe, route in routes if not route.peers)


def test_files_get_a_tree_for_each_set_of_ranks_that_needs_enough_of_them():
    model = manifest_of("m:1", a=900, b=900, c=900, ends=500, everybody=300, pair=5)
    parts = (("w/a", "w/ends", "w/pair"), ("w/b", "w/pair"), ("w/c", "w/ends"))
    trees = [
        {tree.version: [file.digest for file in tree.files] for tree in part.by_tree()}
        for part in part_manifests(model, parts)
    ]
    assert trees == [
        {"m:1~0": ["a", "pair"], "m:1~s0": ["everybody"], "m:1~s1": ["ends"]},
        {"m:1~1": ["b", "pair"], "m:1~s0": ["everybody"]},
        {"m:1~2": ["c"], "m:1~s0": ["everybody"], "m:1~s1": ["ends"]},
    ]


def test_a_model_that_fits_no_disk_runs_in_parts_and_each_rank_returns_to_its_own():
    cluster = fleet(6, cap_bytes=500 * MB)
    machines = run_once(cluster)
    assert [cluster.nodes[name].held for name in machines] == [{name} for name in NAMES]
    cluster.fail_over()
    assert run_once(cluster) == machines
    (whole,) = ask(cluster, machines=2)
    assert whole.reason.code is Code.MODEL_TOO_LARGE


def test_another_number_of_machines_gets_whole_copies():
    cluster = fleet(3)
    run_once(cluster, machines=2)
    assert held(cluster) == {"big:1": 2}


def test_the_origin_is_asked_for_each_stripe_of_common_files_once():
    cluster = fleet(9)
    ask(cluster, replicas=3)
    readers = origin_readers(cluster)
    assert {tree for tree, _ in readers} == {*NAMES, "big:1~s0"}
    assert set(readers.values()) == {1}


def test_a_whole_copy_takes_a_rank_and_feeds_the_others():
    cluster = fleet(9)
    (holder,) = run_once(cluster, machines=1)
    replicas = ask(cluster, replicas=2)
    assert not origin_readers(cluster)
    members = [member for replica in replicas for member in cluster.state.bookings(replica)]
    assert [member.machine for member in members if not member.fetched] == [holder]


def test_warming_keeps_each_part_on_machines_of_its_own():
    cluster = fleet(9)
    assert cluster.submit(commands.WarmVersion("big:1", 2, keep=True)).refusal is None
    cluster.run(10)
    assert held(cluster) == dict.fromkeys(NAMES, 2)
    assert sorted(len(node.held) for node in cluster.nodes.values()) == [0] * 3 + [1] * 6
    assert Counter(lease.version for lease in cluster.state.leases.values()) == held(cluster)
    assert cluster.state.count_copies("big:1") == 2


def test_other_ranks_copies_do_not_let_the_last_of_a_part_go():
    cluster = fleet(5, cap_bytes=500 * MB)
    cluster.cache(NAMES[0], "m0", "m1", "m2", "m3")
    cluster.cache(NAMES[1], "m4")
    assert [len(cluster.custodians(name)) for name in ("big:1", *NAMES)] == [0, 3, 1, 0]
    assert cluster.state.count_copies("big:1") == 0
    cluster.lost.add("r1")
    cluster.run(12)
    start = cluster.start("other:1", "m4")
    cluster.run(10)
    assert cluster.latest(start).state is not State.RUNNING
    assert cluster.nodes["m4"].held == {NAMES[1]}


def test_only_the_parts_that_have_a_lost_file_are_rescued():
    cluster = fleet(6)
    run_once(cluster)
    cluster.lost.add("r1")
    cluster.submit(commands.RecordDamage("big:1", (), (Damage("w/r1", "r1"),)))
    cluster.run(10)
    assert held(cluster) == {NAMES[0]: 1, NAMES[1]: 3, NAMES[2]: 1}
    assert {part_of(lease.version) for lease in cluster.state.leases.values()} == {1}


def test_a_purge_waits_for_a_part_in_use_and_then_takes_every_part():
    cluster = fleet(3)
    run_once(cluster)
    start = cluster.start(NAMES[2], "m0")
    cluster.submit(commands.RetireVersion("big:1"))
    assert cluster.submit(commands.PurgeVersion("big:1")).refusal.code is Code.CONFLICT
    cluster.submit(commands.StopStarts((start,)))
    assert cluster.submit(commands.PurgeVersion("big:1")).refusal is None
    cluster.run(5)
    assert not held(cluster) and not cluster.state.custody


def test_no_command_takes_a_parts_name_for_a_version():
    cluster = fleet(1)
    for command in (
        commands.RetireVersion(NAMES[0]),
        commands.WarmVersion(NAMES[0], 1, keep=False),
        commands.CreateStarts("", StartSpec(NAMES[0]), 1),
        commands.CreateStarts("", StartSpec("other:1", with_versions={"draft": NAMES[0]}), 1),
    ):
        assert cluster.submit(command).refusal.code is Code.UNKNOWN_VERSION
