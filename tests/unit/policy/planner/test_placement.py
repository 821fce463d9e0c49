from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.policy.planning import GB, Bench
from weightline.policy.planner import Assignment
from weightline.records.catalog import Deletion
from weightline.records.machines import Machine
from weightline.records.reasons import Code, Reason
from weightline.records.reports import CopyWork, Phase, Report
from weightline.records.starts import Start, StartSpec


def test_a_copy_beats_a_tighter_fit_and_the_tightest_copy_wins():
    bench = Bench(4)
    bench.publish("a:1", gpus=2)
    bench.publish("other:1")
    bench.occupy("m0", "other:1", 6)
    bench.occupy("m2", "other:1", 4)
    bench.hold("m1", "a:1")
    bench.hold("m2", "a:1")
    placed = bench.start("a:1", 7)
    assert [start.machine for start in placed] == ["m2"] * 2 + ["m1"] * 4 + ["m0"]
    assert [start.gpus for start in placed[:2]] == [(4, 5), (6, 7)]


def test_replicas_spread_over_racks():
    bench = Bench(40, racks=4)
    bench.publish("a:1")
    racks = Counter(bench.state.machines[start.machine].spec.rack for start in bench.start("a:1", 12))
    assert set(racks.values()) == {3}


def test_a_start_joins_the_fetch_that_began_first():
    bench = Bench(3, lead=False)
    bench.publish("a:1")
    bench.progress("m2", "a:1", 0.0)
    bench.now += 5
    bench.progress("m1", "a:1", 0.0)
    assert [start.machine for start in bench.start("a:1", 3)] == ["m2", "m1", "m0"]


def test_shared_files_draw_a_start_and_count_once_against_the_disk():
    bench = Bench(5, disk=12 * GB)
    bench.publish("a:1", gpus=1, files={"weights": 10 * GB, "config": 100})
    bench.publish("a:2", gpus=1, files={"weights": 10 * GB, "new-config": 100})
    bench.hold("m3", "a:1")
    bench.occupy("m3", "a:1", 1)
    assert bench.start("a:2")[0].machine == "m3"


def test_a_start_does_not_pin_the_copy_that_an_earlier_start_must_evict():
    bench = Bench(1, disk=15 * GB)
    bench.publish("old:1", gpus=1)
    bench.publish("new:1", gpus=1)
    bench.hold("m0", "old:1")
    bench.start("new:1")
    assert bench.start("old:1")[0].code is Code.NO_DISK_SPACE


def test_a_resident_copy_wins_only_where_rereading_takes_time():
    for read_bytes_per_s, expected in ((2 * GB, "m1"), (1000 * GB, "m0")):
        bench = Bench(2)
        bench.publish("a:1", gpus=1)
        bench.hold("m0", "a:1")
        bench.hold("m1", "a:1")
        bench.occupy("m0", "a:1", 2)
        bench.occupy("m1", "a:1", 1)
        bench.planner.heard(
            Report("m1", 1, 1, 0, 0, resident=("a:1",), read_bytes_per_s=read_bytes_per_s), bench.now
        )
        assert bench.start("a:1")[0].machine == expected


@pytest.mark.parametrize(("read_rate", "expected"), [(2.5 * GB, "m0"), (0.8 * GB, "m1")])
def test_a_copy_behind_other_reads_is_used_only_if_that_beats_a_fetch(read_rate, expected):
    bench = Bench(2)
    bench.publish("other:1")
    bench.occupy("m1", "other:1", 1)
    for version in ("a:1", "b:1"):
        bench.publish(version, gpus=1)
        bench.hold("m0", version)
    bench.occupy("m0", "b:1", 1)
    work = (CopyWork("b:1", Phase.VERIFYING, 0, 0),)
    bench.planner.heard(Report("m0", 1, 1, 0, 0, work=work, read_bytes_per_s=read_rate), bench.now)
    assert bench.start("a:1")[0].machine == expected


def test_two_cold_versions_do_not_share_a_link_while_another_is_idle():
    bench = Bench(2)
    bench.publish("a:1", gpus=1)
    bench.publish("b:1", gpus=1)
    assert bench.start("a:1")[0].machine != bench.start("b:1")[0].machine


@pytest.mark.parametrize(
    ("spec", "code"),
    [
        (StartSpec("small:1", 9), Code.NO_CAPACITY),
        (StartSpec("small:1", 8), Code.NO_CAPACITY),
        (StartSpec("small:1", 1, labels={"gpu": "h200"}), Code.NO_CAPACITY),
        (StartSpec("large:1", 1), Code.NO_DISK_SPACE),
        (StartSpec("huge:1", 8), Code.MODEL_TOO_LARGE),
        (StartSpec("small:1", 8, "vllm"), Code.UNKNOWN_RUNTIME),
        (StartSpec("small:1", 8, params={"temperature": "1"}), Code.UNKNOWN_PARAM),
        (StartSpec("missing:1", 1), Code.UNKNOWN_VERSION),
    ],
)
def test_refusals_name_their_cause(spec, code):
    bench = Bench(1)
    for name, size in (("small:1", 10), ("pinned:1", 50), ("large:1", 60), ("huge:1", 101)):
        bench.publish(name, size * GB)
    bench.occupy("m0", "pinned:1", 1)
    assert bench.planner.place(spec, bench.now).code is code
    assert "has free GPUs" not in bench.planner.explain(spec, ["m0"], bench.now)["m0"]


def test_a_refusal_beside_an_idle_machine_names_the_runtime_that_it_lacks():
    bench = Bench(1)
    bench.add_machine("idle", runtimes={})
    bench.publish("a:1")
    bench.occupy("m0", "a:1", 8)
    assert "no ready machine with a default runtime has" in bench.start("a:1")[0].message


def test_the_baseline_prefers_copies_and_packs_but_never_warms():
    bench = Bench(30, policy="kubernetes")
    bench.publish("a:1", gpus=4)
    bench.hold("m7", "a:1")
    placed = [start.machine for start in bench.start("a:1", 22)]
    bench.step()
    assert placed[:2] == ["m7", "m7"]
    assert set(Counter(placed).values()) == {2}
    assert bench.fetching("a:1") == set(placed) - {"m7"}
    assert not any(wants.evict for wants in bench.wants.values())


_FILES = {"w": 40 * GB, "x": 30 * GB, "y": 20 * GB, "z": 5 * GB}
_VERSIONS = {"a:1": "wz", "a:2": "wy", "b:1": "x", "c:1": "z", "d:1": "wxyz"}
_machine = st.sampled_from(["m0", "m1", "m2", "m3"])
_version = st.sampled_from(list(_VERSIONS))
_action = st.one_of(
    st.tuples(st.just("start"), _version, st.integers(0, 5), st.booleans()),
    st.tuples(st.just("start"), _version, st.just(1), st.just(False)),
    st.tuples(st.just("stop"), st.integers(0, 20)),
    st.tuples(
        st.just("describe"), _machine, st.integers(1, 4), st.sampled_from([50, 70, 100]), st.booleans()
    ),
    st.tuples(st.just("usable"), _machine, st.booleans()),
    st.tuples(st.just("forget"), _machine),
    st.tuples(st.just("finish"), _version),
    st.tuples(st.just("drop"), _machine, _version),
    st.tuples(st.just("step"), st.sampled_from([0.0, 2.0, 500.0])),
)


def _has_room(bench, usable, machine, spec):
    starts = bench.state.starts_on[machine.name].values()
    busy = {gpu for start in starts for gpu in start.gpus}
    files = {file for name in (spec.version, *(s.spec.version for s in starts)) for file in _VERSIONS[name]}
    return (
        machine.name in usable
        and spec.labels.items() <= machine.spec.labels.items()
        and len(set(range(machine.spec.gpus)) - busy) >= spec.gpus
        and (
            {spec.version, *(s.spec.version for s in starts)} <= set(bench.held(machine.name))
            or sum(map(_FILES.get, files)) <= machine.spec.disk_bytes
        )
    )


@settings(max_examples=300, deadline=None, derandomize=True)
@given(st.sampled_from(["weightline", "kubernetes"]), st.lists(_action, min_size=10, max_size=60))
def test_a_start_is_refused_exactly_when_a_scan_of_the_fleet_finds_no_room(policy, actions):
    bench = Bench(4, racks=2, disk=70 * GB, policy=policy)
    usable = set(bench.state.machines)
    for name, files in _VERSIONS.items():
        bench.publish(name, gpus=1, files={file: _FILES[file] for file in files})
    for action in actions:
        match action:
            case "start", version, gpus, labelled:
                spec = StartSpec(version, gpus, labels={"zone": "a"} if labelled else {})
                roomy = {m.name for m in bench.state.machines.values() if _has_room(bench, usable, m, spec)}
                explained = bench.planner.explain(spec, bench.state.machines, bench.now)
                assert {name for name, why in explained.items() if why.startswith("has free GPUs")} == roomy
                (placed,) = bench.start(version, gpus=gpus, labels=spec.labels)
                assert placed.machine in roomy if roomy else isinstance(placed, Reason)
            case "stop", index if bench.state.starts:
                bench.stop(list(bench.state.starts.values())[index % len(bench.state.starts)])
            case "describe", name, gpus, disk, labelled:
                bench.add_machine(name, f"r{gpus}", gpus, disk * GB, {"zone": "a"} if labelled else {})
                usable.add(name)
            case "usable", name, flag:
                bench.planner.set_usable(name, flag)
                (usable.add if flag else usable.discard)(name)
            case "forget", name:
                bench.apply(Deletion(Machine, name))
            case "finish", version:
                bench.finish(version)
            case "drop", name, version:
                bench.drop(name, version)
            case "step", after_s:
                bench.step(after_s)
        taken = [(start.machine, gpu) for start in bench.state.starts.values() for gpu in start.gpus]
        assert len(taken) == len(set(taken))
    bench.step()
    for start in bench.state.starts.values():
        version = start.spec.version
        assert version in bench.held(start.machine) or start.machine in bench.fetching(version)


def test_records_may_arrive_in_any_order():
    source = Bench(2)
    source.publish("a:1")
    source.hold("m0", "a:1")
    source.hold("m1", "a:1")
    (running,) = source.start("a:1")
    bench = Bench()
    for table in reversed(source.state.tables.values()):
        for record in table.values():
            bench.apply(record)
    for name in source.state.machines:
        bench.planner.set_usable(name, True)
    spot = bench.planner.place(running.spec, bench.now)
    assert isinstance(running, Start) and isinstance(spot, Assignment)
    assert spot.machine != running.machine and not spot.fetch


@pytest.mark.parametrize("lead", [True, False])
def test_an_explanation_counts_kept_copies_as_placement_does(lead):
    bench = Bench(1, lead=lead)
    bench.publish("kept:1", 80 * GB, keep=1)
    bench.publish("a:1", 50 * GB)
    bench.hold("m0", "kept:1")
    if lead:
        bench.step()
        assert bench.start("a:1")[0].code is Code.NO_DISK_SPACE
    assert "no disk room" in bench.planner.explain(StartSpec("a:1"), ["m0"], bench.now)["m0"]


@pytest.mark.parametrize("kept_on", ["m0", "m1", "m2"])
def test_a_follower_and_the_next_leader_keep_the_copies_that_the_leader_chose(kept_on):
    bench = Bench(3, lead=False)
    bench.publish("kept:1", 80 * GB, keep=1)
    bench.publish("a:1", 50 * GB)
    for name in bench.state.machines:
        bench.hold(name, "kept:1")
    bench.planner.notices(bench.now)
    bench.planner.heard(Report(kept_on, 1, 1, 0, 0, protected=("kept:1",)), bench.now)
    verdicts = bench.planner.explain(StartSpec("a:1"), bench.state.machines, bench.now)
    assert [name for name, verdict in verdicts.items() if "no disk room" in verdict] == [kept_on]
    bench.planner.lead(bench.now)
    bench.step()
    assert [name for name, wants in bench.wants.items() if wants.protect] == [kept_on]


def test_small_files_take_the_room_that_the_agent_gives_them():
    bench = Bench(3, disk=10_000_000)
    bench.publish("many:1", files={f"file{index}": 1000 for index in range(3000)})
    assert bench.start("many:1")[0].code is Code.MODEL_TOO_LARGE
    bench.add_machine("large")
    assert bench.start("many:1")[0].machine == "large"


def test_a_start_that_names_its_machine_goes_only_there():
    bench = Bench(2)
    bench.publish("a:1")
    bench.add_machine("new")
    first, second = bench.start("a:1", 2, machine="new")
    assert (first.machine, second.code) == ("new", Code.NO_CAPACITY)
