"""Which Pods on a damaged copy go although their budgets refuse."""

from collections import Counter

import msgspec

from weightline.kubernetes.gate.circles import to_delete
from weightline.kubernetes.objects import Budget, Pod

HERE, THERE = {("gpu-1", "m:1")}, {("gpu-2", "m:1")}


def deleted(budgets: dict[str, tuple[int, int]], **states: str) -> set[str]:
    """A Pod's first letter is its budget's name, which has so many Pods and wants so many healthy.

    Its state is `serving`, `unready` or `crashed` on the damaged copy, `waiting` for the repair, `loading` on
    a sound one, or `unschedulable`. One that ends in 2 is on a second node with a damaged copy.
    """
    pods, damaged, successors = {}, {}, {}
    for uid, text in states.items():
        state, repairs = text.rstrip("2"), THERE if text.endswith("2") else HERE
        status = {
            "conditions": [{"type": "Ready", "status": str(state == "serving")}],
            "containerStatuses": [{"state": {"waiting": {}} if state in ("crashed", "waiting") else {}}],
        }
        if state == "unschedulable":
            status["conditions"] = [{"type": "PodScheduled", "status": "False", "reason": "Unschedulable"}]
        about = {"uid": uid, "namespace": "ns", "labels": {"app": uid[0]}}
        pods[uid] = msgspec.convert({"metadata": about, "spec": {"containers": []}, "status": status}, Pod)
        if state not in ("loading", "unschedulable"):
            (successors if state == "waiting" else damaged)[uid] = repairs
    healthy = Counter(uid[0] for uid, state in states.items() if state.startswith("serving"))
    listed = [
        {
            "spec": {"selector": {"matchLabels": {"app": app}}},
            "status": {"expectedPods": n, "desiredHealthy": m, "currentHealthy": healthy[app]},
        }
        for app, (n, m) in budgets.items()
    ]
    return to_delete(damaged, successors, pods, {"ns": msgspec.convert(listed, list[Budget])})


def test_a_budget_gives_way_only_if_the_pods_that_can_start_would_not_satisfy_it() -> None:
    assert deleted({"a": (3, 2)}, a1="serving", a2="serving", a3="waiting") == {"a1", "a2"}
    assert deleted({"a": (3, 1)}, a1="serving", a2="waiting", a3="waiting") == {"a1"}
    assert deleted({"a": (3, 1)}, a1="serving", a2="loading", a3="waiting") == set()
    assert deleted({"a": (3, 1)}, a1="serving", a2="loading", a3="waiting", a4="waiting") == set()
    assert deleted({"a": (2, 2)}, a1="serving", a2="serving", a3="waiting") == set()


def test_pods_that_have_ended_or_fit_nowhere_do_not_count() -> None:
    """With a number as `minAvailable`, Kubernetes expects every Pod that it still lists."""
    assert deleted({"a": (4, 2)}, a1="serving", a2="serving", a3="waiting") == {"a1", "a2"}
    assert deleted({"a": (3, 1)}, a1="serving", a2="unschedulable", a3="waiting") == {"a1"}
    assert deleted({"a": (3, 2)}, a1="serving", a2="unready") == set()


def test_no_budget_gives_way_unless_the_repair_can_follow() -> None:
    circle = {"a1": "serving", "a2": "serving", "a3": "waiting"}
    assert deleted({"a": (3, 2), "b": (1, 1)}, **circle, b1="serving") == set()
    assert deleted({"a": (3, 2), "b": (2, 1)}, **circle, b1="serving", b2="loading") == set()
    assert deleted({"a": (3, 2), "b": (2, 1)}, **circle, b1="serving", b2="waiting") == {"a1", "a2", "b1"}


def test_a_circle_may_run_through_two_nodes() -> None:
    pods = {"a1": "serving", "a2": "waiting2", "b1": "serving2", "b2": "waiting"}
    assert deleted({"a": (2, 1), "b": (2, 1)}, **pods) == {"a1", "b1"}


def test_pods_that_do_not_serve_on_the_damaged_copy_go_first() -> None:
    assert deleted({"a": (3, 2)}, a1="serving", a2="unready", a3="unready") == {"a2", "a3"}
    assert deleted({"a": (3, 3)}, a1="serving", a2="unready", a3="crashed") == {"a3"}
