"""Use is counted whole under a bounded number of labels."""

from weightline.controller.api.usage_metrics import (
    LINGER_S,
    MOST_DEPLOYMENTS,
    MOST_TEAMS,
    OTHER,
    UsageMetrics,
)
from weightline.policy.state import CatalogState
from weightline.records.catalog import Deletion
from weightline.records.starts import Start, StartSpec, State
from weightline.records.teams import Team

GPU_S, WAITS = "weightline_gpu_seconds_total", "weightline_deployment_start_wait_seconds_count"


def by_label(usage: UsageMetrics, name: str, label: str) -> dict[str, float]:
    samples = [each for family in usage.collect() for each in family.samples if each.name == name]
    return {
        s.labels[label]: sum(t.value for t in samples if t.labels[label] == s.labels[label]) for s in samples
    }


def replica(number: int) -> Start:
    return Start(f"s{number}", StartSpec("m:1", 2), State.RUNNING, 0.0, deployment=f"t{number}/chat")


def test_names_beyond_the_limit_are_summed_and_deleted_ones_make_way():
    usage = UsageMetrics(state := CatalogState())
    for number in range(300):
        state.apply(Team(f"t{number}"))
        state.apply(replica(number))
        usage.waited(replica(number), 1.0)
    for at, leads in (0, False), (50, False), (60, True):
        usage.sample(at, leads)
    for label, most in ("team", MOST_TEAMS), ("deployment", MOST_DEPLOYMENTS):
        seconds = by_label(usage, GPU_S, label)
        assert (len(seconds), sum(seconds.values())) == (most + 1, 300 * 2 * 10)
    assert by_label(usage, WAITS, "deployment")[OTHER] == 300 - MOST_DEPLOYMENTS

    for number in range(299):
        state.apply(Deletion(Start, f"s{number}"))
    usage.sample(60 + LINGER_S, True)
    assert by_label(usage, GPU_S, "deployment").keys() == {OTHER, "t299/chat"}
    assert by_label(usage, WAITS, "deployment").keys() == {OTHER, "t299/chat"}
