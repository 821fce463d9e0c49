"""The room that a machine keeps, and the fetch that begins in it while its victims are checked."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.support.agent.fake_agent import manifest_of
from tests.support.policy.custody import MB, Cluster
from weightline.policy.agent import events
from weightline.policy.agent.last_copies import LAST_COPIES_WAIT_S
from weightline.policy.agent.layout import staged_path
from weightline.policy.footprint import overhead
from weightline.records import commands
from weightline.records.machines import Duty
from weightline.records.reasons import Code
from weightline.records.reports import CopyWork, Phase
from weightline.records.sites import Site
from weightline.records.starts import State

SOLE = [f"sole:{n}" for n in range(16)]


def full(machines: int = 1, largest_mb: int = 400, held: int = 16) -> Cluster:
    """The disk of m0 has 1,000 MB, and last copies of 60 MB each."""
    models = (manifest_of(name, **{name.replace(":", ""): 60 * MB}) for name in SOLE)
    cluster = Cluster(machines, *models, manifest_of("new:1", new=largest_mb * MB))
    for version in SOLE[:held]:
        cluster.cache(version, "m0")
    return cluster


def free_mb(cluster: Cluster) -> float:
    usage = cluster.nodes["m0"].agent.state.store.usage
    return (usage.capacity_bytes - usage.used_bytes) / MB


def held(cluster: Cluster) -> list[str]:
    return [version for version in SOLE if version in cluster.nodes["m0"].held]


def silence_origin(cluster: Cluster) -> None:
    """Questions stay out until `del cluster.answer`."""
    cluster.answer = lambda _: False


@pytest.mark.parametrize(("largest_mb", "gone"), [(400, 2), (61, 1)])
def test_the_oldest_copies_go_until_a_tenth_or_the_largest_version_fits_and_then_nothing_is_read(
    largest_mb, gone
):
    cluster = full(largest_mb=largest_mb)
    cluster.run(600)
    assert held(cluster) == SOLE[gone:]
    assert cluster.origin_reads == [("m0", version) for version in SOLE[:gone]] and not cluster.origin_looks


def test_beside_other_sites_whose_versions_it_does_not_know_it_is_a_tenth():
    cluster = full(largest_mb=61)
    cluster.submit(commands.MergeSites((Site("here", own=True), Site("there"))))
    cluster.run(10)
    assert free_mb(cluster) > 99


@pytest.mark.parametrize(("largest_mb", "stays"), [(61, True), (400, False)])
def test_marked_copies_count_only_if_they_make_room_for_any_version(largest_mb, stays):
    cluster = full(4, largest_mb, held=0)
    cluster.cache(SOLE[0], "m1", "m2", "m3")
    for version in SOLE:
        cluster.cache(version, "m0")
    cluster.run(20)
    assert held(cluster) == (SOLE if stays else SOLE[2:])
    assert len(cluster.origin_reads) == (not stays)


@pytest.mark.parametrize("away", [("m1",), ("m1", "m2", "m3")])
@pytest.mark.parametrize("restarts", [False, True])
def test_nothing_goes_merely_because_the_custodians_of_marked_copies_are_away(away, restarts):
    cluster = full(4, 61, held=0)
    cluster.cache(SOLE[0], "m1", "m2", "m3")
    for version in SOLE:
        cluster.cache(version, "m0")
    for name in away:
        cluster.nodes[name].cut_at = cluster.now
    if restarts:
        cluster.restart("m0")
    cluster.run(60)
    assert held(cluster) == SOLE and not cluster.origin_reads


@pytest.mark.parametrize(
    ("it_is", "victim"), [("in use", "other:1"), ("idle", "old:1"), ("retired", "old:1")]
)
def test_a_last_copy_goes_last_unless_it_is_retired_or_has_long_been_idle(it_is, victim):
    models = (manifest_of(f"{name}:1", **{name: 470 * MB}) for name in ("old", "other"))
    cluster = Cluster(
        4, *models, manifest_of("huge:1", huge=900 * MB), manifest_of("tiny:1", tiny=MB), cap_bytes=1100 * MB
    )
    cluster.cache("old:1", "m0")
    cluster.now += LAST_COPIES_WAIT_S * (it_is == "idle")
    if it_is == "retired":
        cluster.submit(commands.RetireVersion("old:1"))
    cluster.cache("other:1", "m1", "m2", "m3", "m0")
    cluster.cache("tiny:1", "m0")
    cluster.nodes["m0"].agent.tell(events.CapChanged(1000 * MB))
    cluster.run(10)
    assert cluster.nodes["m0"].held == {"old:1", "other:1", "tiny:1"} - {victim}


@pytest.mark.parametrize("why", ["warmed", "kept", "pinned", "lost", "cordoned", "origin away"])
def test_nothing_goes_for_it_that_is_wanted_or_unconfirmed(why):
    cluster = full(held=14)
    if why in ("warmed", "kept"):
        cluster.submit(commands.WarmVersion(SOLE[0], 1, why == "kept"))
    elif why == "pinned":
        cluster.start(SOLE[0], "m0")
    cluster.lost |= {"sole0"} if why == "lost" else set()
    cluster.origin_is_away = why == "origin away"
    if why == "cordoned":
        cluster.submit(commands.SetDuty(("m0",), Duty.CORDONED))
    cluster.run(1)
    cluster.nodes["m0"].agent.tell(events.CapChanged(870 * MB))
    cluster.run(120)
    assert SOLE[0] in held(cluster)
    assert (free_mb(cluster) > 86) == (why not in ("cordoned", "origin away"))


def test_an_origin_that_is_away_is_asked_at_a_limited_pace_and_the_reserve_follows_its_return():
    cluster, asked = full(held=14), []
    cluster.origin_is_away, node = True, cluster.nodes["m0"]
    node.agent.look_elsewhere = lambda version: (asked.append(version), node.asked.append(version))
    for version in SOLE[14:]:
        cluster.cache(version, "m0")
    cluster.run(300)
    assert held(cluster) == SOLE and 0 < len(asked) <= 45
    cluster.origin_is_away = False
    cluster.run(20)
    assert free_mb(cluster) > 99


def test_a_copy_that_takes_most_of_the_disk_goes_only_for_a_start():
    cluster = Cluster(1, manifest_of("huge:1", huge=950 * MB), manifest_of("tiny:1", tiny=MB))
    cluster.cache("huge:1", "m0")
    cluster.cache("tiny:1", "m0")
    cluster.run(60)
    assert cluster.holders("huge:1") and not cluster.origin_reads


@pytest.mark.parametrize("is_refill", [False, True])
def test_a_victim_that_is_pinned_during_its_check_stays_in_custody_and_another_goes(is_refill):
    cluster = full(held=14)
    silence_origin(cluster)
    start = cluster.start(SOLE[14] if is_refill else "new:1", "m0")
    cluster.run(2 if is_refill else 1)
    assert SOLE[0] in cluster.nodes["m0"].asked
    pinning = cluster.start(SOLE[0], "m0")
    cluster.run(0.5)
    del cluster.answer
    cluster.run(10)
    assert {cluster.latest(each).state for each in (start, pinning)} == {State.RUNNING}
    assert cluster.custodians(SOLE[0]) == ["m0"] and SOLE[1] not in held(cluster)


def begun_with_checks_out() -> tuple[Cluster, str]:
    cluster = full(held=14)
    silence_origin(cluster)
    start = cluster.start("new:1", "m0")
    cluster.run(1)
    (room_bytes,) = cluster.nodes["m0"].agent.head_starts.values()
    assert 140 * MB < room_bytes < 160 * MB and held(cluster) == SOLE[:14]
    assert [work.head_start for work in cluster.reports["m0"].work] == [True]
    return cluster, start


def test_a_larger_fetch_begins_in_the_free_space_and_its_victims_go_after_their_checks_and_a_commit():
    cluster, start = begun_with_checks_out()
    del cluster.answer
    cluster.catalog_is_away = True
    cluster.run(1)
    assert held(cluster) == SOLE[:14]
    cluster.catalog_is_away = False
    cluster.run(0.5)
    assert cluster.latest(start).state is State.RUNNING and held(cluster) == SOLE[5:14]
    assert cluster.nodes["m0"].agent.had_head_start == ["new:1"]


def test_a_victim_that_the_origin_has_lost_is_replaced():
    cluster, start = begun_with_checks_out()
    del cluster.answer
    cluster.lost.add("sole1")
    cluster.run(1)
    assert cluster.latest(start).state is State.RUNNING and {SOLE[1], SOLE[13]} <= {*held(cluster)}


@pytest.mark.parametrize("end", ["too many are lost", "stopped", "crash", "power cut"])
def test_nothing_is_evicted_for_one_that_ends_first_and_it_leaves_nothing_behind(end):
    cluster, start = begun_with_checks_out()
    agent, before = cluster.nodes["m0"].agent, sum(60 * MB for _ in held(cluster))
    if end == "too many are lost":
        cluster.lost |= {f"sole{n}" for n in range(3, 14)}
    else:
        cluster.submit(commands.StopStarts((start,)))
    if end == "power cut":
        agent.lose_power(Random(1))
    if end in ("crash", "power cut"):
        cluster.restart("m0")
    cluster.run(0.5)
    del cluster.answer
    cluster.run(20)
    assert cluster.latest(start).state is (State.FAILED if end == "too many are lost" else State.STOPPED)
    assert held(cluster) == SOLE[:14] and agent.disk.used_bytes() < before + MB
    assert not agent.head_starts and agent.state.store.usage.head_start is None


def test_one_that_is_held_up_says_why_and_yields_the_free_space_to_another_start():
    cluster, start = begun_with_checks_out()
    cluster.run(2)
    (work,) = cluster.reports["m0"].work
    assert (work.reason.code, work.reason.cause) == (Code.ORIGIN_UNAVAILABLE, "last_copy")
    other = cluster.start(SOLE[15], "m0")
    cluster.run(1)
    assert cluster.latest(other).state is State.RUNNING
    del cluster.answer
    cluster.run(2)
    assert cluster.latest(start).state is State.RUNNING


def test_with_the_reserve_spent_a_start_waits_for_its_victims():
    cluster = Cluster(1, manifest_of("huge:1", huge=985 * MB), manifest_of("new:1", new=600 * MB))
    cluster.cache("huge:1", "m0")
    cluster.cache("new:1", "m0")
    assert not cluster.nodes["m0"].agent.had_head_start and cluster.origin_reads == [("m0", "huge:1")]


def test_it_waits_too_if_the_free_space_would_not_hold_the_versions_folders():
    deep = replace(manifest_of("new:1", new=2 * MB), folders=tuple(f"{n:03}" for n in range(256)))
    cluster = Cluster(1, manifest_of("old:1", old=19_300_000), deep, cap_bytes=20 * MB)
    cluster.cache("old:1", "m0")
    assert free_mb(cluster) > 0.3 and overhead(deep).bytes + 19_300_000 > 20 * MB
    silence_origin(cluster)
    start = cluster.start("new:1", "m0")
    cluster.run(1)
    assert not cluster.nodes["m0"].agent.disk.find(staged_path("new:1"))
    del cluster.answer
    cluster.run(1)
    assert cluster.latest(start).state is State.RUNNING


def test_a_proof_counts_only_for_the_eviction_that_asked_for_it():
    cluster, start = begun_with_checks_out()
    assert Cluster.answer(cluster, "m0") and cluster.origin_reads == [("m0", SOLE[0])]
    cluster.submit(commands.StopStarts((start,)))
    cluster.run(1)
    del cluster.answer
    cluster.run(10)
    cluster.origin_reads.clear()
    cluster.cache("new:1", "m0")
    assert ("m0", SOLE[0]) in cluster.origin_reads


def test_a_proof_that_has_lapsed_while_the_catalog_was_away_is_made_anew():
    cluster = Cluster(1, manifest_of("huge:1", huge=900 * MB), manifest_of("new:1", new=600 * MB))
    cluster.cache("huge:1", "m0")
    silence_origin(cluster)
    cluster.start("new:1", "m0")
    cluster.run(0.5)
    del cluster.answer
    cluster.catalog_is_away = True
    cluster.run(12)
    assert cluster.origin_reads == [("m0", "huge:1")] * 2 and not cluster.origin_looks


def test_among_sites_a_start_has_a_proof_within_a_second_if_the_other_custodian_has_yet_to_read():
    cluster = Cluster(2, manifest_of("old:1", old=800 * MB), manifest_of("new:1", new=800 * MB))
    cluster.cache("old:1", "m0", "m1")
    cluster.submit(commands.MergeSites((Site("here", own=True), Site("there"))))
    cluster.run(100)
    cluster.nodes["m1"].is_hung = True
    cluster.restore({})
    cluster.run(1)
    assert cluster.custodians("old:1") == ["m0", "m1"]
    start = cluster.start("new:1", "m0")
    cluster.run(1)
    assert cluster.origin_reads == [("m0", "old:1")] and cluster.latest(start).state is State.RUNNING


def test_a_head_start_that_advances_shows_no_trouble_until_a_question_has_failed():
    cluster, _ = begun_with_checks_out()
    agent = cluster.nodes["m0"].agent
    store, work = agent.state.store, CopyWork("new:1", Phase.FETCHING, MB, 400 * MB)

    def causes() -> list[str | None]:
        agent.tell(events.Tick(fetches=dict.fromkeys(agent.head_starts, work)))
        return [each.reason and each.reason.cause for each in store.work()]

    causes()
    cluster.run(3)
    assert store.last_copies.late(cluster.now) and causes() == [None]
    cluster.origin_is_away = True
    assert Cluster.answer(cluster, "m0") and causes() == ["last_copy"]
