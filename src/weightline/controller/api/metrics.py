"""Prometheus metrics. They pass no barrier, because they matter most when there is no majority."""

from collections.abc import Iterator
from dataclasses import dataclass

from aiohttp import web
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, Counter, Gauge, Histogram, generate_latest
from prometheus_client.core import GaugeMetricFamily

from weightline.controller.api.context import Api
from weightline.controller.api.fleet import sum_up
from weightline.controller.api.routes import Lane, Routes
from weightline.records.views import ClusterView, StatusView

REQUESTS = Counter("weightline_api_requests", "Calls answered.", ["call", "status"])
SECONDS = Histogram("weightline_api_request_seconds", "Time to answer a call.", ["call"])
IN_PROGRESS = Gauge("weightline_api_requests_in_progress", "Calls being answered.", ["lane"])

routes = Routes()


@routes("GET /metrics", "metrics", Lane.READ, "text/plain")
async def read_metrics(api: Api) -> web.Response:
    """Prometheus metrics of this controller, and of the cluster as it last saw it."""
    status = await sum_up(api, ClusterView(api.core.leader(), (), ()))
    text = generate_latest() + generate_latest(_ClusterGauges(api, status))
    return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})


@dataclass
class _ClusterGauges:
    api: Api
    status: StatusView

    def collect(self) -> Iterator[GaugeMetricFamily]:
        core, status = self.api.core, self.status
        controllers = list(core.controllers().values())
        for name, meaning, counts in (
            ("machines", "Machines.", status.machines),
            ("starts", "Live starts.", status.starts),
            (
                "controllers",
                "Controllers.",
                {s: controllers.count(s) for s in ("voting", "catching_up", "down")},
            ),
        ):
            family = GaugeMetricFamily(f"weightline_{name}", meaning, labels=["state"])
            for state, count in counts.items():
                family.add_metric([state], count)
            yield family
        halted = sum(deployment.needs_operator for deployment in self.api.state.deployments.values())
        for name, meaning, value in (
            ("leader", "1 if this controller runs the scheduler.", status.leader == core.config.name),
            ("agents", "Agents that this controller serves.", core.agents()),
            ("catalog_revision", "It stands still while this controller is cut off.", core.catalog.revision),
            ("notices", "Things that `weightline status` wants an operator to know.", len(core.notices())),
            ("gpus", "GPUs on machines that are not dead.", status.gpus),
            ("free_gpus", "Free GPUs on ready machines.", status.free_gpus),
            ("disk_bytes", "Disk caps of machines that are not dead.", status.disk_bytes),
            ("disk_used_bytes", "Bytes on their disks.", status.used_bytes),
            ("versions", "Saved versions.", status.versions),
            ("copies", "Verified copies.", status.copies),
            ("deployments", "Deployments.", status.deployments),
            ("deployments_halted", "Deployments whose roll has halted.", halted),
        ):
            yield GaugeMetricFamily(f"weightline_{name}", meaning, value=value)
