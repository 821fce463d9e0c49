"""Which GPUs a start gets, and when it passes over the best machine to keep starts apart."""

from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.support.policy.planning import GB, Bench
from weightline.policy.planner.index.gpus import pick
from weightline.records.reasons import Code
from weightline.records.reports import Report
from weightline.records.starts import Start, StartSpec, State


def bench_with(machines: int, **options) -> Bench:
    bench = Bench(machines, **options)
    bench.publish("a:1", gpus=1)
    return bench


def take(bench: Bench, machine: str, *gpus: int) -> None:
    bench.apply(Start(f"on-{machine}", StartSpec("a:1", len(gpus)), State.RUNNING, 0.0, machine, 1, gpus))


def test_groups_of_gpus_are_aligned():
    bench = bench_with(1)
    assert [bench.start("a:1", gpus=n)[0].gpus for n in (1, 2, 4, 1)] == [(0,), (2, 3), (4, 5, 6, 7), (1,)]


def test_groups_are_aligned_on_device_numbers_when_a_gpu_is_left_out():
    bench = bench_with(0)
    bench.add_machine("m0", gpus=7, gpu_indexes=(1, 2, 3, 4, 5, 6, 7))
    assert [bench.start("a:1", gpus=n)[0].gpus for n in (2, 4, 1)] == [(1, 2), (3, 4, 5, 6), (0,)]


def test_a_machine_with_an_aligned_pair_goes_before_one_with_two_odd_gpus():
    bench = bench_with(2)
    take(bench, "m0", 0, 3, 4, 5, 6, 7)
    take(bench, "m1", 0, 1, 2, 3, 4)
    placed = bench.start("a:1", 2, gpus=2)
    assert [(start.machine, start.gpus) for start in placed] == [("m1", (6, 7)), ("m0", (1, 2))]


@settings(derandomize=True)
@given(st.sets(st.integers(0, 15)), st.integers(0, 8))
def test_a_group_is_aligned_whenever_an_aligned_one_is_free(free, count):
    count = min(count, len(free))
    chosen = set(pick(tuple((gpu, gpu) for gpu in sorted(free)), count))
    assert len(chosen) == count and chosen <= free
    if count in (2, 4, 8):
        blocks = [set(range(first, first + count)) for first in range(0, 16, count)]
        assert chosen in blocks or not any(block <= free for block in blocks)


def test_starts_of_no_gpus_spread_and_do_not_follow_the_first_copy():
    bench = bench_with(4)
    bench.start("a:1", 400, gpus=0)
    bench.hold("m0", "a:1")
    bench.step(1)
    counts = Counter(start.machine for start in bench.state.starts.values())
    assert len(counts) == 4 and max(counts.values()) <= 110


def test_a_few_starts_of_no_gpus_still_share_a_copy():
    bench = bench_with(4)
    bench.hold("m2", "a:1")
    assert {start.machine for start in bench.start("a:1", 8, gpus=0)} == {"m2"}


@pytest.mark.parametrize("replicas", [2, 4, 8])
@pytest.mark.parametrize("racks", [1, 2, 3])
def test_no_machine_or_rack_gets_most_of_a_deployment_even_if_it_alone_has_a_copy(replicas, racks):
    bench = bench_with(6, racks=racks)
    bench.hold("m0", "a:1")
    for _ in range(replicas):
        bench.place(StartSpec("a:1", 1), "chat")
    bench.step(1)
    machines = [bench.state.machines[start.machine] for start in bench.state.starts.values()]
    assert max(Counter(machine.name for machine in machines).values()) <= replicas // 2
    assert racks == 1 or max(Counter(machine.spec.rack for machine in machines).values()) <= replicas // 2


def test_replicas_share_a_machine_if_no_other_has_disk_room():
    bench = bench_with(1)
    bench.add_machine("full", rack="r1", disk=15 * GB)
    bench.publish("b:1")
    bench.occupy("full", "b:1", 1)
    assert [bench.place(StartSpec("a:1", 1), "chat").machine for _ in range(2)] == ["m0", "m0"]


def test_a_machine_with_a_slow_disk_is_used_last_and_its_queued_starts_move():
    bench = bench_with(2)
    bench.publish("b:1")
    bench.hold("m0", "b:1")
    (queued,) = bench.start("a:1")
    bench.now += 30
    bench.planner.heard(Report("m0", 1, 1, 0, 0, slow_disk=True), bench.now)
    assert bench.step() == [("m0", "m1")]
    assert "m0" in bench.planner.notices(bench.now)[0]
    bench.stop(queued)
    assert [start.machine for start in bench.start("b:1", 2)] == ["m1", "m0"]


def test_a_machine_that_is_held_back_empties_for_the_deployment():
    bench = bench_with(2)
    small, large = bench.start("a:1", 14), StartSpec("a:1", 8)
    assert bench.wait_for_room("big", large) == ["m1"]
    assert bench.wait_for_room("later", large) == []
    for start in small[8:]:
        (refusal,) = bench.start("a:1")
        assert (refusal.code, refusal.cause) == (Code.NO_CAPACITY, "held_back") and "big" in refusal.message
        bench.stop(start)
    assert bench.place(large, "big").machine == "m1"
    assert bench.wait_for_room("big", large) == ["m0"]
    bench.wait_for_room("big", None)
    bench.stop(small[0])
    assert bench.start("a:1")[0].machine == "m0"


def test_holding_back_prefers_plain_starts_to_replicas_and_gives_up_a_machine_that_does_not_empty():
    bench = bench_with(3)
    bench.apply(replace(bench.occupy("m0", "a:1", 1), deployment="other"))
    bench.occupy("m1", "a:1", 2)
    bench.occupy("m2", "a:1", 3)
    held = []
    for _ in range(3):
        bench.step(400)
        held += bench.wait_for_room("big", StartSpec("a:1", 8))
    assert held == ["m1", "m1", "m2"]


def test_slots_count_the_gpus_and_the_disk_room_that_leaving_starts_free():
    bench = bench_with(1, disk=15 * GB)
    bench.publish("a:2", gpus=2)
    old = bench.start("a:1", 2)
    spec = StartSpec("a:2", 2)
    assert [bench.planner.slots(spec, "m0", old[:leaving]) for leaving in range(3)] == [0, 0, 4]
    assert bench.planner.could_ever_place(spec) is None
    assert bench.planner.could_ever_place(StartSpec("a:2", 9)).code is Code.NO_CAPACITY
