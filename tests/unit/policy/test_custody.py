"""The rules of custody, as stories of a leader and its agents."""

from collections.abc import Iterator
from functools import partial
from math import inf

import pytest

from tests.support.agent.fake_agent import manifest_of
from tests.support.policy.custody import MB, Cluster
from weightline.policy.agent import actions, events
from weightline.policy.agent.custodian import DOUBT_S
from weightline.policy.agent.last_copies import LAST_COPIES_WAIT_S
from weightline.records import commands
from weightline.records.deadlines import Deadline
from weightline.records.machines import Duty, Inventory
from weightline.records.reasons import Code
from weightline.records.starts import StartSpec, State
from weightline.records.versions import Archived, Damage

OLD, OTHER = (manifest_of(f"{name}:1", **{name: 400 * MB, f"{name}.json": 100}) for name in ("old", "other"))
NEW, HUGE = manifest_of("new:1", new=400 * MB), manifest_of("huge:1", huge=900 * MB)


def holding(count: int, machines: int | None = None, **options) -> Cluster:
    """So many machines have `OLD`, which `HUGE` must evict. Their room is ready for anything smaller."""
    cluster = Cluster(machines or count, OLD, OTHER, NEW, HUGE, **options)
    cluster.cache("old:1", *list(cluster.nodes)[:count])
    for node in cluster.nodes.values():
        node.agent.hashed.clear()
    return cluster


def bystander(cluster: Cluster) -> str:
    return next(name for name in cluster.holders("old:1") if name not in cluster.custodians("old:1"))


def readers(cluster: Cluster) -> list[str]:
    return [name for name, node in cluster.nodes.items() if "old" in node.agent.hashed]


def survives(cluster: Cluster) -> bool:
    """Whether a machine that answers has the right weights. One may have mended its copy from another's."""
    able = (node for node in cluster.nodes.values() if not node.is_hung and node.cut_at == inf)
    return any(node.has_whole(OLD.files[0]) and not node.agent.rotten for node in able)


def runs(cluster: Cluster, version: str, machine: str | None, within_s: float = 1) -> bool:
    start = cluster.start(version, machine)
    cluster.run(within_s)
    return cluster.latest(start).state is State.RUNNING


@pytest.mark.parametrize("count", [1, 2, 3, 5])
def test_three_holders_have_custody_or_all_if_there_are_fewer_and_a_fetch_counts_as_their_read(count):
    cluster = Cluster(count, OLD)
    cluster.cache("old:1", *cluster.nodes)
    record = cluster.state.custody["old:1"]
    assert [each.sound for each in record.custodians] == [True] * min(count, 3) and record.covered
    assert all(node.agent.state.verifier.read_bytes == 0 for node in cluster.nodes.values())


def test_custody_moves_to_other_racks_as_they_get_copies():
    cluster = Cluster(9, OLD, racks=3)
    cluster.cache("old:1", "m0", "m3", "m6", "m1", "m4", "m2")
    assert sorted(cluster.state.machines[name].spec.rack for name in cluster.custodians("old:1")) == [
        "r0",
        "r1",
        "r2",
    ]


def test_any_other_copy_goes_at_once_even_with_the_origin_away():
    cluster = holding(4)
    cluster.origin_is_away = True
    assert runs(cluster, "huge:1", bystander(cluster))
    assert (readers(cluster), cluster.origin_reads) == ([], [])


@pytest.mark.parametrize("count", [2, 3])
@pytest.mark.parametrize("is_away", [False, True])
def test_beside_another_custodian_the_origins_proof_is_enough_or_else_that_ones_read(count, is_away):
    cluster = holding(count)
    cluster.run(70)
    cluster.origin_is_away, leaver = is_away, cluster.custodians("old:1")[0]
    assert runs(cluster, "huge:1", leaver)
    assert len(readers(cluster)) == is_away and leaver not in readers(cluster) and not cluster.origin_looks
    assert cluster.origin_reads == [(leaver, "old:1")] * (not is_away)
    assert cluster.custodians("old:1") == cluster.holders("old:1")


@pytest.mark.parametrize("count", [2, 3])
@pytest.mark.parametrize("others_rot", [False, True])
def test_while_the_origin_hashes_a_copy_goes_only_once_a_custodian_has_found_its_own_right(count, others_rot):
    cluster = holding(count)
    cluster.run(70)
    leaver, *others = cluster.custodians("old:1")
    for name in others if others_rot else ():
        cluster.nodes[name].agent.rot_beneath("old")
    looks = cluster.nodes[leaver].agent.only_looked_for
    cluster.answer = lambda name: "old:1" in looks and Cluster.answer(cluster, name)
    assert runs(cluster, "huge:1", leaver, 1.5) or others_rot
    assert survives(cluster) and readers(cluster)


def test_a_loss_that_the_proof_finds_fails_no_start_while_a_custodian_can_read_its_copy():
    cluster = holding(2)
    cluster.run(70)
    cluster.lost.add("old")
    assert runs(cluster, "huge:1", "m0", 2) and readers(cluster) == ["m1"]


def test_a_holder_that_takes_over_custody_reads_its_copy():
    cluster = holding(4)
    cluster.run(70)
    heir = bystander(cluster)
    assert runs(cluster, "huge:1", cluster.custodians("old:1")[0])
    assert readers(cluster) == [heir] and cluster.custodians("old:1") == cluster.holders("old:1")


@pytest.mark.parametrize("which", [0, 1])
def test_custody_does_not_go_to_a_machine_that_is_making_room(which):
    cluster = holding(5)
    custodians = cluster.custodians("old:1")
    others = [name for name in cluster.nodes if name not in custodians]
    cluster.cache("other:1", busy := others.pop(which))
    cluster.cache("new:1", *others)
    cluster.origin_is_away, appointed = True, set()
    cluster.start("huge:1", busy)
    cluster.run(1)
    cluster.on_change = lambda _: appointed.update(cluster.custodians("old:1"))
    cluster.submit(commands.SetDuty((custodians[0],), Duty.DRAINING))
    cluster.run(3)
    assert appointed - {*custodians} == {*others}


@pytest.mark.parametrize("holders", [2, 3])
def test_with_the_origin_away_victims_go_whose_slow_reads_never_count_at_the_same_time(holders):
    cluster = holding(holders)
    cluster.cache("other:1", *cluster.nodes)
    cluster.origin_is_away = True

    def ended_reads(agent, ends_at: dict[int, float]) -> list:
        """A whole copy takes 15 s, which is longer than its read counts."""
        for job in agent.state.custodian._reading:
            ends_at.setdefault(job, cluster.now + 15)
        chores = zip(agent.inspections, type(agent).read_chores(agent), strict=True)
        return [chore for job, chore in chores if cluster.now >= ends_at.get(job, 0)]

    for node in cluster.nodes.values():
        node.agent.read_chores = partial(ended_reads, node.agent, {})
    assert runs(cluster, "huge:1", "m0", within_s=60)


@pytest.mark.parametrize(("size", "at_once"), [(MB, 5), (150 * MB, 1)])
def test_small_copies_that_a_start_waits_for_are_read_side_by_side(size, at_once):
    models = [manifest_of(f"small:{n}", **{f"small{n}": size}) for n in range(5)]
    cluster = Cluster(2, manifest_of("whole:1", whole=991_500_000), *models)
    for model in models:
        cluster.cache(model.version, "m0", "m1")
    cluster.nodes["m1"].is_hung = True
    cluster.nodes["m1"].agent.inspections.clear()
    cluster.origin_is_away = True
    start = cluster.start("whole:1", "m0")
    cluster.run(0.5)
    assert len(cluster.nodes["m1"].agent.inspections) == at_once
    cluster.nodes["m1"].is_hung = False
    cluster.run(1)
    assert cluster.latest(start).state is State.RUNNING


@pytest.mark.parametrize("harm", ["rotten", "deleted"])
def test_one_custodians_old_word_does_not_let_the_last_sound_copy_go(harm):
    cluster = holding(2)
    cluster.lost.add("old")
    if harm == "rotten":
        cluster.nodes["m1"].agent.rot_beneath("old")
    else:
        cluster.nodes["m1"].agent.disk.take(actions.Remove("copies/old@1/w/old"))
    runs(cluster, "huge:1", "m0", 20)
    assert survives(cluster)


def test_no_earlier_read_stands_in_for_an_origin_that_is_away():
    cluster = holding(2)
    cluster.nodes["m1"].agent.rot_beneath("old")
    cluster.lost.add("old")
    cluster.origin_is_away = True
    runs(cluster, "huge:1", "m0", 20)
    assert survives(cluster) and cluster.nodes["m1"].agent.state.store.damaged_files


def test_custodians_that_all_need_the_room_go_each_on_a_proof_of_its_own():
    cluster = holding(5)
    starts = [cluster.start("huge:1", name) for name in cluster.nodes]
    cluster.run(2)
    assert {cluster.latest(start).state for start in starts} == {State.RUNNING}
    assert len({*cluster.origin_reads}) == len(cluster.origin_reads) == 3
    assert not cluster.state.custody.get("old:1")


def test_and_that_one_stays_if_the_origin_has_lost_a_file():
    cluster = holding(5)
    cluster.lost.add("old")
    for name in cluster.nodes:
        cluster.start("huge:1", name)
    cluster.run(30)
    assert cluster.holders("old:1")


def test_a_custodian_that_has_read_the_origin_still_waits_for_the_commit():
    cluster = holding(1)
    cluster.start("huge:1", "m0")
    while not cluster.nodes["m0"].asked:
        assert cluster.deliver("m0") + cluster.hear("m0") + cluster.commit()
    cluster.catalog_is_away = True
    cluster.run(5)
    assert cluster.origin_reads and cluster.holders("old:1") == ["m0"]
    cluster.catalog_is_away = False
    cluster.run(1)
    assert not cluster.holders("old:1")


@pytest.mark.parametrize("is_lost", [False, True])
def test_with_no_controller_a_disk_over_its_cap_gives_way_on_a_read_of_the_origin(is_lost):
    cluster = holding(1)
    cluster.lost |= {"old"} if is_lost else set()
    cluster.nodes["m0"].cut_at = cluster.now
    cluster.nodes["m0"].agent.tell(events.CapChanged(100 * MB))
    cluster.run(12)
    assert cluster.holders("old:1") == ["m0"] * is_lost


@pytest.mark.parametrize("trouble", ["silent", "hung", "deleted", "overwritten"])
def test_marks_are_withdrawn_while_no_custodians_disk_answers(trouble):
    cluster = holding(4)
    other = bystander(cluster)
    for node in map(cluster.nodes.get, cluster.custodians("old:1")):
        node.is_hung, node.cut_at = trouble == "hung", cluster.now if trouble == "silent" else inf
        if trouble == "overwritten":
            node.agent.corrupt("old")
        elif trouble == "deleted":
            node.agent.disk.take(actions.Remove("copies/old@1/w/old"))
    cluster.lost.add("old")
    cluster.run(12)
    assert not cluster.nodes[other].custody.evictable
    runs(cluster, "huge:1", other, 20)
    assert survives(cluster)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_custodian_whose_copy_could_not_be_read_counts_again_only_once_it_has_been(is_restarted):
    cluster = holding(1)
    agent, counted = cluster.nodes["m0"].agent, []

    def fail(order: actions.Inspect) -> Iterator[None]:
        yield
        agent.tell(events.InspectionFailed(order.job, "Input/output error"))

    agent._inspect = fail
    cluster.run(10)
    cluster.on_change = lambda _: counted.append(cluster.state.custody["old:1"].covered)
    if is_restarted:
        cluster.restart("m0")
    cluster.run(2 * DOUBT_S)
    assert counted and not any(counted)
    del agent._inspect
    cluster.run(DOUBT_S + 1)
    assert counted[-1] and readers(cluster) == ["m0"]


@pytest.mark.parametrize("away", ["the machine", "the catalog"])
def test_a_mark_counts_only_while_the_orders_are_recent(away):
    cluster = holding(4)
    node = cluster.nodes[other := bystander(cluster)]
    node.cut_at, cluster.catalog_is_away = (cluster.now, False) if away == "the machine" else (inf, True)
    cluster.origin_is_away = True
    cluster.run(14)
    node.agent.tell(events.CapChanged(100 * MB))
    cluster.run(5)
    assert other in cluster.holders("old:1")


def test_a_restore_withdraws_the_marks_until_a_custodian_has_answered_anew():
    cluster = holding(4)
    backup, other = dict(cluster.state.custody), bystander(cluster)
    cluster.restore(backup)
    assert not cluster.nodes[other].custody.evictable
    cluster.run(5)
    assert cluster.nodes[other].custody.evictable == ("old:1",)


def test_damage_at_the_origin_withdraws_them_and_each_eviction_then_costs_a_read():
    cluster = holding(5)
    cluster.lost.add("old")
    cluster.submit(commands.RecordDamage("old:1", (), (Damage("w/old", "old"),)))
    cluster.run(1)
    kept = {lease.machine for lease in cluster.state.leases.values()}
    assert len(kept) == 3 and not any(node.custody.evictable for node in cluster.nodes.values())
    assert runs(cluster, "huge:1", min(cluster.nodes.keys() - kept)) and len(readers(cluster)) == 1
    cluster.run(12)
    assert not any(node.custody.evictable for node in cluster.nodes.values())


@pytest.mark.parametrize(
    ("it_is", "victim"), [("in use", "other:1"), ("idle", "old:1"), ("retired", "old:1")]
)
def test_a_last_copy_goes_last_unless_it_is_retired_or_has_long_been_idle(it_is, victim):
    cluster = Cluster(4, OLD, OTHER, NEW)
    cluster.cache("old:1", "m0")
    cluster.now += LAST_COPIES_WAIT_S * (it_is == "idle")
    if it_is == "retired":
        cluster.submit(commands.RetireVersion("old:1"))
    cluster.cache("other:1", "m1", "m2", "m3", "m0")
    assert runs(cluster, "new:1", "m0") and victim not in cluster.nodes["m0"].held


def after_a_roll() -> Cluster:
    """Five machines will all evict `rolled:1` next."""
    cluster = Cluster(5, HUGE, manifest_of("rolled:1", rolled=900 * MB))
    cluster.cache("rolled:1", *cluster.nodes)
    cluster.run(15)
    return cluster


def test_holders_that_all_need_the_room_keep_a_copy_of_what_the_origin_has_lost():
    cluster = after_a_roll()
    cluster.lost.add("rolled")
    for name in cluster.nodes:
        cluster.start("huge:1", name)
    cluster.run(30)
    assert cluster.holders("rolled:1")


def test_a_purge_calls_off_a_read_of_the_origin_which_would_take_it_for_a_loss():
    cluster = Cluster(1, HUGE, manifest_of("sole:1", sole=900 * MB))
    cluster.answer = lambda _: False
    cluster.cache("sole:1", "m0")
    cluster.start("huge:1", "m0")
    cluster.run(10)
    assert cluster.nodes["m0"].asked and not cluster.nodes["m0"].agent.called_off
    cluster.submit(commands.RetireVersion("sole:1"))
    cluster.submit(commands.PurgeVersion("sole:1"))
    cluster.run(1)
    assert "sole:1" in cluster.nodes["m0"].agent.called_off


def full_of_last_copies() -> Cluster:
    """Only m4 can make room without the origin, which is away."""
    models = [manifest_of(f"sole:{n}", **{f"sole{n}": 900 * MB}) for n in range(4)]
    cluster = Cluster(5, HUGE, *models)
    cluster.origin_is_away = True
    for n in range(4):
        cluster.cache(f"sole:{n}", f"m{n}")
    return cluster


def test_placement_prefers_a_machine_whose_room_is_ready():
    cluster = full_of_last_copies()
    assert cluster.latest(cluster.start("huge:1")).machine == "m4"


@pytest.mark.parametrize("waited_s", [5, 60])
def test_a_start_moves_off_a_machine_that_cannot_make_room(waited_s):
    cluster = full_of_last_copies()
    cluster.submit(commands.SetDuty(("m4",), Duty.CORDONED))
    start = cluster.start("huge:1")
    cluster.run(waited_s)
    (work,) = cluster.reports[cluster.latest(start).machine].work
    assert (work.reason.code, work.reason.cause) == (Code.ORIGIN_UNAVAILABLE, "last_copy")
    cluster.submit(commands.SetDuty(("m4",), Duty.ACTIVE))
    cluster.run(3)
    assert (cluster.latest(start).machine, cluster.latest(start).state) == ("m4", State.RUNNING)


@pytest.mark.parametrize("holders", [("m0", "m1"), ("m0", "m1", "m2")])
@pytest.mark.parametrize("idle_s", [0, 20])
def test_with_the_origin_away_it_moves_to_a_machine_whose_copies_another_holder_can_take_over(
    holders, idle_s
):
    """After a while each of those has the only custody of one copy, and the others count as read."""
    soles = [manifest_of(f"sole:{n}", **{f"sole{n}": 800 * MB}) for n in range(3, 23)]
    cluster = Cluster(23, OLD, OTHER, HUGE, *soles)
    for n in range(3, 23):
        cluster.cache(f"sole:{n}", f"m{n}")
    cluster.run(idle_s)
    cluster.origin_is_away = True
    cluster.cache("old:1", *holders)
    cluster.cache("other:1", *holders)
    cluster.run(idle_s)
    cluster.submit(commands.SetDuty(("m0", "m1", "m2"), Duty.CORDONED))
    start = cluster.start("huge:1")
    cluster.submit(commands.SetDuty(holders, Duty.ACTIVE))
    cluster.run(5)
    assert cluster.latest(start).state is State.RUNNING and cluster.latest(start).machine in holders


def test_a_start_does_not_leave_a_holders_read_for_a_machine_that_needs_the_origin():
    cluster = Cluster(3, OLD, HUGE, manifest_of("sole:1", sole=900 * MB))
    cluster.cache("sole:1", "m2")
    cluster.cache("old:1", "m0", "m1")
    cluster.run(10)
    cluster.origin_is_away = cluster.nodes["m1"].is_hung = True
    cluster.submit(commands.SetDuty(("m1", "m2"), Duty.CORDONED))
    start = cluster.start("huge:1")
    cluster.submit(commands.SetDuty(("m2",), Duty.ACTIVE))
    cluster.run(4)
    cluster.nodes["m1"].is_hung = False
    cluster.run(1)
    assert (cluster.latest(start).state, cluster.latest(start).attempt) == (State.RUNNING, 1)


def test_a_draining_machine_hands_its_custody_on():
    cluster = holding(4)
    leavers = cluster.custodians("old:1")
    cluster.submit(commands.SetDuty(tuple(leavers), Duty.DRAINING))
    cluster.run(1)
    assert cluster.custodians("old:1") == sorted(cluster.nodes.keys() - leavers) == readers(cluster)


@pytest.mark.parametrize("leavers", [("m0",), ("m0", "m1")])
def test_what_only_machines_with_a_deadline_hold_is_copied_without_a_word_from_the_origin(leavers):
    cluster = holding(len(leavers), 4)
    cluster.cache("other:1", "m0")
    cluster.origin_is_away = True
    for name in leavers:
        cluster.submit(commands.DrainBy((name,), Deadline(name, cluster.now + 60, 60)))
        cluster.run(10)
    assert [len({*cluster.holders(each)} - {*leavers}) for each in ("old:1", "other:1")] == [1, 1]


def test_a_rescue_does_not_wait_for_a_plain_warm():
    cluster = holding(1, 2)
    cluster.submit(commands.SetDuty(("m0",), Duty.CORDONED))
    cluster.nodes["m1"].is_hung = True  # So that no fetch ends.
    cluster.submit(commands.WarmVersion("other:1", 1, False))
    cluster.run(1)
    cluster.submit(commands.RecordDamage("old:1", (), (Damage("w/old", "old"),)))
    cluster.run(1)
    assert cluster.nodes["m1"].agent.state._guidance.wants.fetch == ("old:1",)


@pytest.mark.parametrize(("holder", "machines"), [("m0", 2), ("m0", 5), ("m1", 3)])
def test_a_known_loss_has_the_links_before_a_copy_that_is_only_stranded(holder, machines):
    cluster = holding(1, machines)
    cluster.cache("other:1", holder)
    leavers = tuple(sorted({"m0", holder}))
    staying = [node for name, node in cluster.nodes.items() if name not in leavers]
    for node in staying:
        node.is_hung = True  # So that no fetch ends.

    def fetched() -> set[str]:
        cluster.run(1)
        return {name for node in staying for name in node.agent.state._guidance.wants.fetch}

    cluster.submit(commands.DrainBy(leavers, Deadline("spot", cluster.now + 60, 60)))
    lost = min({"old", "other"} - {min(fetched()).removesuffix(":1")})
    cluster.submit(commands.RecordDamage(f"{lost}:1", (), (Damage(f"w/{lost}", lost),)))
    assert fetched() == fetched() == {f"{lost}:1"}


def test_a_purged_versions_copies_leave_with_no_read_although_the_origin_is_away():
    cluster = holding(5)
    cluster.origin_is_away = True
    cluster.submit(commands.RetireVersion("old:1"))
    cluster.submit(commands.PurgeVersion("old:1"))
    cluster.run(1)
    assert not (cluster.holders("old:1") or readers(cluster) or cluster.state.custody)
    assert not any(node.agent.disk.files() for node in cluster.nodes.values())


@pytest.mark.parametrize("is_purged_first", [False, True])
def test_so_does_what_a_fetch_that_broke_off_has_left(is_purged_first):
    cluster = Cluster(1, OLD)
    start, node = cluster.start("old:1", "m0"), cluster.nodes["m0"]
    while not node.agent.fetches:
        assert cluster.commit() + cluster.deliver("m0") + cluster.hear("m0") + cluster.work("m0")
    cluster.work("m0")
    node.is_hung = True
    cluster.submit(commands.StopStarts((start,)))
    cluster.run(1)
    node.is_hung = is_purged_first
    cluster.run(1)
    assert node.agent.disk.files() and not node.held
    cluster.submit(commands.RetireVersion("old:1"))
    cluster.submit(commands.PurgeVersion("old:1"))
    node.is_hung = False
    cluster.run(1)
    assert not node.agent.disk.files()


def test_but_not_with_the_last_bytes_of_another_versions_file():
    cluster = Cluster(2, OLD, manifest_of("kin:1", old=400 * MB))
    cluster.cache("old:1", "m0", "m1")
    cluster.lost.add("old")
    cluster.submit(commands.RetireVersion("old:1"))
    cluster.submit(commands.PurgeVersion("old:1"))
    cluster.run(20)
    assert cluster.holders("old:1")


def test_thousands_of_leases_on_one_machine_cost_a_few_commits():
    models = [manifest_of(f"adapter:{n}", **{f"adapter{n}": 100}) for n in range(2000)]
    cluster = Cluster(0, *models)
    cluster.add("m0")
    cluster.run(1)
    before, report = cluster.revision, cluster.reports["m0"]
    cluster.scheduler.hear(Inventory("m0", report.incarnation, 10**6, tuple(cluster.models), ""), cluster.now)
    while cluster.commit():
        pass
    assert len(cluster.nodes["m0"].custody.held) == len(models) and cluster.revision - before <= 12


def test_a_kept_copy_has_a_committed_lease_that_needs_no_guidance_and_outlasts_its_leader():
    cluster = holding(5)
    cluster.submit(commands.WarmVersion("old:1", 4, keep=True))
    cluster.run(1)
    leases = dict(cluster.state.leases)
    cluster.reports.clear()
    cluster.fail_over()
    cluster.run(5)
    assert len(leases) == 4 and cluster.state.leases == leases
    name = next(each.machine for each in leases.values() if each.machine not in cluster.custodians("old:1"))
    cluster.scheduler.reconnected = lambda _: None
    cluster.restart(name)
    cluster.nodes[name].agent.tell(events.CapChanged(100 * MB))
    cluster.run(20)
    assert name in cluster.holders("old:1")
    cluster.submit(commands.WarmVersion("old:1", 0, keep=True))
    cluster.run(2)
    assert not cluster.state.leases and name not in cluster.holders("old:1")


def test_only_a_custodian_vouches_for_an_agent_of_the_last_release():
    cluster = holding(4)
    identity = Archived.of(OLD).identity
    for node in cluster.nodes.values():
        node.agent.tell(events.VerifyAsked(1, "old:1", identity))
        node.agent.tell(events.VerifyAsked(2, "old:1", "another cluster's files"))
    cluster.run(1)
    vouched = [
        (name, each.question)
        for name, node in cluster.nodes.items()
        for each in node.agent.answers
        if each.checked
    ]
    assert vouched == [(name, 1) for name in cluster.custodians("old:1")]


@pytest.mark.parametrize("harm", ["corrupt", "rot_beneath"])
def test_it_reads_its_disk_each_time_that_it_vouches(harm):
    cluster = holding(1)
    agent = cluster.nodes["m0"].agent

    def vouches() -> bool:
        agent.tell(events.VerifyAsked(1, "old:1", Archived.of(OLD).identity))
        cluster.run(1)
        return "old:1" in (answer := agent.answers.pop()).checked and not answer.damaged

    assert vouches()
    getattr(agent, harm)("old")
    assert not vouches()


@pytest.mark.parametrize("has_reserve", [False, True])
def test_a_machine_whose_fetch_waits_for_room_feeds_nobody(has_reserve):
    sole = [manifest_of(f"sole:{n}", **{f"sole{n}": (900 if has_reserve else 985) * MB}) for n in range(6)]
    cluster = Cluster(10, HUGE, *sole)
    cluster.origin_is_away = True
    for n in range(6):
        cluster.cache(f"sole:{n}", f"m{n}")
    cluster.run(2)
    roomless, roomy = ({f"m{n}" for n in part} for part in (range(6), range(6, 10)))

    def parents_of(names: set[str]) -> set[str | None]:
        plans = (cluster.nodes[name].agent.state._guidance.plans["huge:1"] for name in names)
        return {route.peers[0].name if route.peers else None for plan in plans for route in plan.routes}

    for name, node in cluster.nodes.items():
        node.is_hung = True  # So that no fetch ends.
        cluster.scheduler.submit(
            commands.CreateStarts(name, StartSpec("huge:1", 1, machine=name), 1), cluster.now
        )
    cluster.run(has_reserve)
    for _ in range(8):
        cluster.run(0.5)
        assert parents_of(roomy).isdisjoint(roomless) and None not in parents_of(roomless)
    cluster.origin_is_away = False
    for node in cluster.nodes.values():
        node.is_hung = False
    cluster.run(10)
    assert set(cluster.holders("huge:1")) == roomless | roomy


def test_a_machine_that_no_start_waits_for_feeds_nobody_on_the_strength_of_its_reserve():
    sole = [manifest_of(f"sole:{n}", **{f"sole{n}": 900 * MB}) for n in range(6)]
    cluster = Cluster(10, HUGE, *sole)
    for n in range(6):
        cluster.cache(f"sole:{n}", f"m{n}")
    cluster.run(2)
    cluster.answer = lambda _: False
    for node in cluster.nodes.values():
        node.is_hung = True
    cluster.scheduler.submit(commands.WarmVersion("huge:1", 10, False), cluster.now)
    cluster.scheduler.submit(commands.CreateStarts("key", StartSpec("huge:1", 1), 4), cluster.now)
    cluster.run(1)
    plans = {name: node.agent.state._guidance.plans.get("huge:1") for name, node in cluster.nodes.items()}
    feeders = {route.peers[0].name for n in range(6, 10) for route in plans[f"m{n}"].routes if route.peers}
    assert all(plans.values()) and feeders <= {f"m{n}" for n in range(6, 10)}


@pytest.mark.parametrize(("is_lost", "machines"), [(False, 3), (True, 4), (True, 5)])
def test_a_large_rescue_leaves_a_receiver_for_another_last_copy(is_lost, machines):
    cluster = holding(1, machines, cap_bytes=2000 * MB)
    cluster.cache("huge:1", "m1")
    staying = list(cluster.nodes.values())[2:]
    for node in (*staying, cluster.nodes["m0"]):
        node.is_hung = True  # So that no fetch ends.
    cluster.submit(commands.SetDuty(("m0",), Duty.CORDONED))
    if is_lost:
        cluster.submit(commands.RecordDamage("huge:1", (), (Damage("w/huge", "huge"),)))
    for leaver in ("m1", "m0"):
        cluster.submit(commands.DrainBy((leaver,), Deadline("spot", cluster.now + 60, 60)))
        cluster.run(1)
    fetched = {name for node in staying for name in node.agent.state._guidance.wants.fetch}
    assert fetched == {"huge:1", "old:1"}
