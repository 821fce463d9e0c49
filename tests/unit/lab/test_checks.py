"""Each of the benchmark's checks can fail, and lets the lawful look-alike pass."""

import pytest
from msgspec.structs import replace

from weightline.lab.bench.checks import Checks
from weightline.lab.bench.replicas import PlayedReplica
from weightline.lab.workloads.model import Fleet, Model, ModelFile, StartEvent, Workload
from weightline.records.reasons import Code, Reason
from weightline.records.reports import Phase
from weightline.records.starts import State
from weightline.records.views import CopyView, ProgressView, StartView


def start(id: str, state: State, **fields: object) -> StartView:
    blank = dict.fromkeys(StartView.__struct_fields__)
    known = {"id": id, "version": "m:1", "state": state, "machine": "m0", "attempt": 1, "gpus": (0,)}
    return StartView(**blank | known | fields)


def after(*starts: StartView) -> Checks:
    checks = Checks()
    for each in starts:
        checks.see_event(each)
    return checks


def kinds(checks: Checks) -> set[str]:
    return {kind for kind, _ in checks.violations}


def test_a_gpu_is_free_only_once_its_start_has_ended():
    running, second = start("a", State.RUNNING), start("b", State.PLACED)
    assert kinds(after(running, start("a", State.STOPPING), second)) == {"gpu_used_twice"}
    assert kinds(after(running, start("a", State.STOPPED), second)) == set()


def test_a_start_never_goes_back_and_moves_only_while_queued():
    elsewhere = {"machine": "m1", "attempt": 2}
    assert kinds(after(start("a", State.RUNNING), start("a", State.PLACED))) == {"went_backwards"}
    assert kinds(after(start("a", State.PLACED), start("a", State.PLACED, **elsewhere))) == {"went_backwards"}
    assert kinds(after(start("a", State.LOST), start("a", State.STOPPED))) == {"went_backwards"}
    assert kinds(after(start("a", State.QUEUED), start("a", State.PLACED, **elsewhere))) == set()


def test_a_stale_list_is_a_violation():
    checks = after(start("a", State.RUNNING))
    checks.see_list(checks.live(), [start("a", State.QUEUED)], 0, 0)
    assert kinds(checks) == {"went_backwards"}


def test_a_server_that_exits_is_a_violation():
    reason = Reason(Code.SERVER_EXITED, "a.bin has the wrong checksum")
    assert kinds(after(start("a", State.FAILED, reason=reason))) == {"server_failed"}


def test_a_queued_start_needs_progress_or_a_reason():
    stuck = start("a", State.QUEUED, progress=ProgressView(Phase.FETCHING, 5, 10, None))
    advanced = replace(stuck, progress=ProgressView(Phase.FETCHING, 6, 10, None))
    explained = replace(stuck, reason=Reason(Code.ORIGIN_UNAVAILABLE, "no answer"))
    for later, expected in ((stuck, {"silent_start"}), (advanced, set()), (explained, set())):
        checks = Checks()
        checks.see_list({}, [stuck], 0, 0)
        checks.see_list({}, [later], 11, 11)
        assert kinds(checks) == expected


def test_a_running_server_needs_its_pin():
    for pins, expected in ((("b",), {"running_unpinned"}), (("a",), set())):
        checks = after(start("a", State.RUNNING))
        for _ in range(2):
            checks.see_copies(checks.live(), [CopyView("m:1", "m0", "/copy", pins)], {"m0"})
        assert kinds(checks) == expected


def test_a_disk_may_be_full_but_no_more():
    checks = Checks()
    checks.see_disk("m0", 100, 100)
    checks.see_disk("m1", 101, 100)
    assert list(checks.violations) == [("disk_over_cap", "m1")]


@pytest.mark.parametrize(("values", "too_soon_s", "lawful_s"), [("random", 9.0, 10.1), ("bf16", 6.0, 6.8)])
def test_no_copy_beats_its_link(values, too_soon_s, lawful_s):
    event = StartEvent(0, "m:1", 1, 0)
    model = Model("m:1", 1, (ModelFile("a", 1000, 1, values),))
    workload = Workload("w", Fleet(1, 1, 1, 10_000, 100, 1000), (model,), (event,))
    for ready_s, expected in ((too_soon_s, {"beat_the_floor"}), (lawful_s, set())):
        checks = Checks()
        replica = PlayedReplica(event, 0, settled=start("a", State.RUNNING), ready_s=ready_s)
        checks.see_waits(workload, [replica], {"m:1": 0})
        assert kinds(checks) == expected
