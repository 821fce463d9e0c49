"""Prometheus metrics. A controller's own need no majority, since they matter most when there is none."""

import asyncio
import collections
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

from aiohttp import web
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, Counter, Gauge, Histogram, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from weightline.controller.api.context import Api
from weightline.controller.api.fleet import sum_up
from weightline.controller.api.routes import Lane, Routes
from weightline.controller.api.site_metrics import SiteMetrics
from weightline.controller.api.usage_metrics import QuotaGauges
from weightline.protocol.messages import ReadMetrics
from weightline.records.custody import Custody
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import ClusterView, DeploymentView, ScrapeTarget, StatusView

REQUESTS = Counter("weightline_api_requests", "Calls answered.", ["call", "status"])
SECONDS = Histogram("weightline_api_request_seconds", "Time to answer a call.", ["call"])
IN_PROGRESS = Gauge("weightline_api_requests_in_progress", "Calls being answered.", ["lane"])

CATCH_UP_S = 3.0
"""Longer than an election."""
SUM_UP_S = 5.0
"""With CATCH_UP_S, this is within the 10 s that Prometheus waits by default."""

routes = Routes()


@routes("GET /metrics", "metrics", Lane.METRICS, "text/plain")
async def read_metrics(api: Api) -> web.Response:
    """Prometheus metrics of this controller, and of the cluster unless it is out of touch with that."""
    try:
        await api.core.catalog.barrier(CATCH_UP_S)
        async with asyncio.timeout(SUM_UP_S):
            status = await sum_up(api, ClusterView(api.core.leader(), (), ()))
            records = list(api.state.deployments.values())
            deployments = await api.pacer.collect(map(api.render.deployment, records))
    except (WeightlineError, TimeoutError):
        # Frozen values would hide true alerts and raise false ones.
        return _exposition(
            generate_latest() + generate_latest(api.usage) + generate_latest(OwnGauges(api, is_current=False))
        )
    return _exposition(
        generate_latest()
        + generate_latest(OwnGauges(api, is_current=True))
        + generate_latest(api.usage)
        + generate_latest(QuotaGauges(api.state))
        + generate_latest(SiteMetrics(api.core.sites))
        + generate_latest(ClusterGauges(status, deployments, api.state.custody.values()))
    )


@routes("GET /v1/metrics/targets", "metrics", Lane.LIST)
async def list_scrape_targets(api: Api, request: web.Request) -> list[ScrapeTarget]:
    """The agents, for Prometheus's HTTP service discovery. Each is scraped through this controller."""
    if not request.host.isprintable():
        raise WeightlineError(Code.BAD_REQUEST, "the Host header is not text")
    # A controller that has lost the catalog fails here, and Prometheus then keeps its last list.
    await api.catch_up()
    return [
        ScrapeTarget(
            (request.host,),
            {"__metrics_path__": f"/v1/metrics/agents/{name}", "instance": name, "rack": machine.spec.rack},
        )
        for name, machine in api.state.machines.items()
        if not machine.dead
    ]


@routes("GET /v1/metrics/agents/{name}", "metrics", Lane.READ, "text/plain")
async def read_agent_metrics(api: Api, name: str) -> web.Response:
    """Prometheus metrics of one agent, which come over its own authenticated connection."""
    api.machine(name)
    answer = await api.core.ask(name, ReadMetrics())
    if answer.refusal:
        raise WeightlineError.of(answer.refusal)
    return _exposition(answer.text.encode())


def _exposition(text: bytes) -> web.Response:
    return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})


@dataclass
class OwnGauges:
    """Gives Prometheus what this controller knows by itself."""

    api: Api
    is_current: bool

    def collect(self) -> Iterator[GaugeMetricFamily]:
        core = self.api.core
        states = list(core.controllers().values())
        yield _by_state(
            "controllers",
            "Controllers that are voting, catching_up or down.",
            {s: states.count(s) for s in ("voting", "catching_up", "down")},
        )
        remote = GaugeMetricFamily(
            "weightline_remote_starts",
            "Live starts that this site gave to another. They are unanswered until it has taken them.",
            labels=["site", "state"],
        )
        for site, given in self.api.state.remote_starts_at.items() if self.is_current else ():
            for state, count in collections.Counter(
                "unanswered" if e.split else e.start.state for e in given.values()
            ).items():
                remote.add_metric([site, state], count)
        yield remote
        deadlines = GaugeMetricFamily(
            "weightline_drain_seconds_left",
            "Until a drain's deadline, while the machine has starts or custody. It is negative afterwards.",
            labels=["machine"],
        )
        known = self.api.state
        for name, machine in known.machines.items() if self.is_current else ():
            if machine.deadline and (known.starts_on.get(name) or known.custody_on.get(name)):
                deadlines.add_metric([name], machine.deadline.at - core.now())
        yield deadlines
        if self.is_current:
            yield _by_state(
                "attachments", "Attachments, once for each replica.", self.api.render.attached.counts
            )
        age = GaugeMetricFamily("weightline_backup_age_seconds", "Of the catalog's newest backup, if any.")
        if (age_s := core.backups.age_s) is not None:
            age.add_metric([], age_s)
        yield age
        leads = self.is_current and core.leader() == core.config.name
        for name, meaning, value in (
            ("leader", "1 if this controller runs the scheduler.", leads),
            ("agents", "Agents that this controller serves.", core.agents()),
            ("catalog_revision", "It stands still while this controller is cut off.", core.catalog.revision),
            ("notices", "Things that `weightline status` wants an operator to know.", len(core.notices())),
        ):
            yield GaugeMetricFamily(f"weightline_{name}", meaning, value=value)


def _by_state(name: str, meaning: str, counts: Mapping[Any, int]) -> GaugeMetricFamily:
    family = GaugeMetricFamily(f"weightline_{name}", meaning, labels=["state"])
    for state, count in counts.items():
        family.add_metric([state], count)
    return family


@dataclass
class ClusterGauges:
    """Gives Prometheus the state of the cluster, read afresh at each scrape."""

    status: StatusView
    deployments: list[DeploymentView]
    custody: Collection[Custody]

    def collect(self) -> Iterator[Metric]:
        status = self.status
        yield _by_state(
            "machines", "Machines that are ready, silent, dead, cordoned or draining.", status.machines
        )
        yield _by_state("starts", "Starts that are queued, placed, running or stopping.", status.starts)
        replicas = GaugeMetricFamily(
            "weightline_deployment_replicas",
            "Replicas that are wanted, serving, unconfirmed, up_to_date, canary, reloading or standing_by.",
            labels=["deployment", "kind"],
        )
        for each in self.deployments:
            for kind, count in (
                ("wanted", each.replicas),
                ("serving", each.serving),
                ("unconfirmed", each.unconfirmed),
                ("up_to_date", each.up_to_date),
                ("canary", each.canary or 0),
                ("reloading", each.reloading),
                ("standing_by", each.standing_by),
            ):
                replicas.add_metric([each.name, kind], count)
        yield replicas
        for name, meaning, field in (
            ("activations", "Standbys that have taken the place of a new replica.", "activations"),
            ("saved_seconds", "The time that those standbys had already spent on starting.", "saved_s"),
        ):
            counter = CounterMetricFamily(f"weightline_standby_{name}", meaning, labels=["deployment"])
            for each in (each for each in self.deployments if each.standby or each.activations):
                counter.add_metric([each.name], getattr(each, field))
            yield counter
        releases = GaugeMetricFamily(
            "weightline_deployment_info",
            "A deployment's versions, as labels. The value is always 1.",
            labels=["deployment", "version", "serving_version", "previous_version", "halted"],
        )
        for each in self.deployments:
            versions = each.version, each.serving_version or "", each.previous_version or ""
            releases.add_metric([each.name, *versions, str(each.halted).lower()], 1)
        yield releases
        halted = sum(deployment.halted for deployment in self.deployments)
        for name, meaning, value in (
            ("gpus", "GPUs on machines that are not dead.", status.gpus),
            ("free_gpus", "Free GPUs on ready machines that are not set aside.", status.free_gpus),
            ("cordoned_gpus", "Single GPUs that an operator has cordoned.", status.cordoned_gpus),
            ("set_aside_gpus", "GPUs that are set aside, since servers fail on them.", status.set_aside_gpus),
            ("failed_stores", "Machines whose store answers only with errors.", status.failed_stores),
            ("disk_bytes", "Disk caps of machines that are not dead.", status.disk_bytes),
            ("disk_used_bytes", "Bytes on their disks.", status.used_bytes),
            ("versions", "Saved versions.", status.versions),
            ("copies", "Verified copies.", status.copies),
            ("custody_copies", "Copies in custody.", sum(len(each.custodians) for each in self.custody)),
            (
                "custody_uncovered",
                "Versions whose copies go only after a read.",
                sum(not each.covered for each in self.custody),
            ),
            ("deployments", "Deployments.", status.deployments),
            ("deployments_halted", "Deployments whose roll has halted.", halted),
        ):
            yield GaugeMetricFamily(f"weightline_{name}", meaning, value=value)
