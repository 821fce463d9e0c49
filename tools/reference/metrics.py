"""The metrics, from the collectors that answer a scrape."""

from collections.abc import Iterable, Iterator
from unittest.mock import MagicMock

from prometheus_client import REGISTRY, CollectorRegistry, Metric
from prometheus_client.metrics import MetricWrapperBase
from prometheus_client.registry import Collector

import weightline.controller.process  # noqa: F401  It brings in every module that registers a metric.
from tools.reference.text import code, table
from weightline.agent import metrics as agent
from weightline.controller.api.metrics import ClusterGauges, OwnGauges
from weightline.controller.api.site_metrics import SiteMetrics
from weightline.controller.api.usage_metrics import MOST_DEPLOYMENTS, MOST_TEAMS, QuotaGauges, UsageMetrics
from weightline.origin.server import byte_counters

_INTRODUCTION = """\
# Metrics

Nodes give these to Prometheus at `/metrics`. [Monitoring](../guides/monitoring.md) shows how to scrape them,
and has the alerts."""
_FLEET = """\
## The fleet

Every controller reports these for the whole cluster, so take their `max` and not their sum. A controller that
cannot reach a majority leaves them out, so that old values neither hide an alert nor raise one."""
_CONTROLLERS = f"""\
## Controllers

Each controller counts only what it has done or committed itself, so sum the counters and histograms over the
controllers. A gauge is that controller's own view. Usage is named for at most {MOST_TEAMS} teams and
{MOST_DEPLOYMENTS} deployments, and the rest is summed as `(other)`."""


def blocks() -> Iterator[str]:
    # Only names and meanings are wanted, so the collectors are given a cluster with nothing in it.
    empty = MagicMock()
    empty.store.reserve.ready_bytes = None
    yield from (_INTRODUCTION, _FLEET)
    yield _table([ClusterGauges(empty, [], []), QuotaGauges(empty), SiteMetrics(empty)])
    yield _CONTROLLERS
    yield _table([*REGISTRY._collector_to_names, OwnGauges(empty, is_current=True), UsageMetrics(empty)])
    yield "## Agents"
    yield _table(agent.metric_of(sample) for sample in agent.samples(empty, empty, connected=True))
    yield "## Weightline's own origin"
    yield _table(byte_counters(CollectorRegistry()))


def _table(collectors: Iterable[Collector]) -> str:
    families = [(each, family) for each in collectors for family in each.collect()]
    rows = [_row(each, family) for each, family in families if family.name.startswith("weightline_")]
    return table(("Metric", "Type", "Labels", "Meaning"), sorted(rows))


def _row(collector: Collector, family: Metric) -> tuple[str, ...]:
    # The library has no public way to ask for the labels of a metric that has no samples yet.
    labels = vars(collector if isinstance(collector, MetricWrapperBase) else family)["_labelnames"]
    name = family.name + "_total" * (family.type == "counter")
    return f"`{name}`", family.type, code(labels), family.documentation.rstrip(".") + "."
