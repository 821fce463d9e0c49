"""Sets each deployment's count from its rule.

It raises a count at once. It lowers one only after a calm period, which begins anew with every change to the
deployment, so bridges need not know of each other. Each write is conditional on what was read.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import aiohttp
import msgspec

from weightline.bridge.directory import Directory
from weightline.bridge.rules import Rule, Scaling
from weightline.client import Client
from weightline.common.threads import in_thread
from weightline.records.reasons import WeightlineError
from weightline.records.views import DeploymentView

QUERY_S = 5.0
CALLS_AT_ONCE = 8
SCRAPES = 'count_values by (deployment) ("up", max by (deployment, instance) (up{deployment!=""}))'
"""How many of each deployment's replicas answered their last scrape, and how many did not."""
_NOTE = "PromQL info"
"""Before release 2.54, such notes on a whole answer are among its warnings."""

log = logging.getLogger(__name__)


class _Series(msgspec.Struct):
    metric: dict[str, str]
    value: float


@dataclass
class Calm:
    """How long a deployment has needed fewer replicas than it has, and the most that it needed meanwhile."""

    etag: str = ""
    since: float | None = None
    peak: int = 0

    def count(self, deployment: DeploymentView, needed: int | None, calm_s: float, now: float) -> int:
        """`needed` is None if it is not known."""
        # A replica that does not answer reports no demand at all.
        is_blind = not deployment.serving or deployment.unconfirmed
        if needed is None or needed >= deployment.replicas or is_blind:
            self.since = None
            return max(needed or 0, deployment.replicas)
        if self.since is None or self.etag != deployment.etag:
            self.etag, self.since, self.peak = deployment.etag, now, 0
        self.peak = max(self.peak, needed)
        return self.peak if now - self.since >= calm_s else deployment.replicas


class Scaler:
    def __init__(
        self, client: Client, directory: Directory, scaling: Scaling, is_in_use: Callable[[str], bool]
    ) -> None:
        self._client, self._directory, self._scaling, self._is_in_use = client, directory, scaling, is_in_use
        self._calms = defaultdict[str, Calm](Calm)
        self._queries, self._writes = asyncio.Semaphore(CALLS_AT_ONCE), asyncio.Semaphore(CALLS_AT_ONCE)
        self._is_silent = False
        """Whether a query of this round has timed out. The rest are then not asked, so that it ends."""
        self._targeted: set[str] = set()
        """The deployments that have been among its targets. The others' demand is measured elsewhere."""
        self._complaints: set[str] = set()
        self._told: set[str] = set()

    async def run(self) -> None:
        """It also tells the directory which deployments exist."""
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(QUERY_S)) as self._http:
            while True:
                try:
                    listed = await in_thread("list", lambda: {d.name: d for d in self._client.deployments()})
                except WeightlineError as error:
                    self._complaints.add(f"cannot list the deployments: {error}")
                    self._calms.clear()
                else:
                    self._directory.take_names(listed)
                    await self._apply_rules(listed)
                for complaint in self._complaints - self._told:
                    log.warning("%s", complaint)
                self._told, self._complaints = self._complaints, set()
                await asyncio.sleep(self._scaling.interval_s)

    async def _apply_rules(self, listed: dict[str, DeploymentView]) -> None:
        by_query: dict[str | None, list[DeploymentView]] = {}
        for name, rule in self._scaling.deployments.items():
            if name in listed:
                by_query.setdefault(rule.query, []).append(listed[name])
            else:
                self._complaints.add(f"{name} has a rule, but the token sees no such deployment")
        self._is_silent = False
        scraped = asyncio.create_task(self._fully_scraped(listed if any(by_query) else {}))
        await asyncio.gather(scraped, *(self._apply_query(*each, scraped) for each in by_query.items()))

    async def _apply_query(
        self, query: str | None, deployments: list[DeploymentView], scraped: Awaitable[set[str]]
    ) -> None:
        async with self._queries:
            result = await self._ask(query) if query else None
        demands = defaultdict[str | None, list[float]](list)
        for series in result or ():
            demands[series.metric.get("deployment")].append(series.value)
        changes = []
        for deployment in deployments:
            rule = self._scaling.deployments[name := deployment.name]
            needed = self._needed(deployment, rule, sum([*demands[name], *demands[None]] or [math.nan]))
            if query and needed is not None and needed < deployment.replicas and name not in await scraped:
                self._complaints.add(f"Prometheus may miss replicas of {name}, so its count does not fall")
                needed = None
            count = self._calms[name].count(deployment, needed, rule.calm_s, time.monotonic())
            if deployment.reason and not deployment.serving:
                self._complaints.add(f"no replica of {name} serves: {deployment.reason.message}")
            # With no replica there may be no series, so the lower bound must not wait for one.
            if (count := max(count, rule.min)) != deployment.replicas:
                changes.append(self._change(deployment, count))
        await asyncio.gather(*changes)

    async def _change(self, deployment: DeploymentView, count: int) -> None:
        try:
            async with self._writes:
                await set_count(self._client, deployment, count)
        except WeightlineError as error:
            self._complaints.add(f"cannot scale {deployment.name}: {error}")

    def _needed(self, deployment: DeploymentView, rule: Rule, demand: float) -> int | None:
        if not rule.query:
            return rule.bounded(deployment.replicas)
        if 0 <= demand < math.inf:
            # A count that was rounded, as 0.3 / 0.1 is, must not cost a replica.
            needed = max(round(demand / rule.target, 9), demand > 0, self._is_in_use(deployment.name))
            return rule.bounded(needed)
        if deployment.serving:
            self._complaints.add(f"the query of {deployment.name} gives no number, so its count stays")
        return None

    async def _fully_scraped(self, listed: dict[str, DeploymentView]) -> set[str]:
        """Prometheus leaves a replica that it cannot scrape out of a sum, and gives no warning."""
        if not listed or (result := await self._ask(SCRAPES)) is None:
            return set()
        up, down = (
            {
                each.metric.get("deployment", ""): each.value
                for each in result
                if each.metric.get("up") == state
            }
            for state in "10"
        )
        self._targeted = listed.keys() & {*self._targeted, *up, *down}
        missed = {name for name in self._targeted if name in down or up.get(name, 0) < listed[name].serving}
        return listed.keys() - missed

    async def _ask(self, query: str) -> list[_Series] | None:
        """None if anything went wrong."""
        if self._is_silent:
            return None
        url = f"{self._scaling.prometheus}".rstrip("/") + "/api/v1/query"
        try:
            async with self._http.get(url, params={"query": query}) as response:
                reply = msgspec.json.decode(await response.read())
            if reply["status"] != "success":
                raise ValueError(reply["error"])
            if warnings := [each for each in reply.get("warnings") or () if not f"{each}".startswith(_NOTE)]:
                raise ValueError(warnings)
            result = reply["data"]["result"]
            if reply["data"]["resultType"] == "scalar":
                result = [{"metric": {}, "value": result}]
            return [_Series(dict(each["metric"]), float(each["value"][1])) for each in result]
        except (aiohttp.ClientError, TimeoutError, ValueError, LookupError, TypeError) as error:
            self._is_silent |= isinstance(error, TimeoutError)
            self._complaints.add(f"no usable answer from Prometheus: {type(error).__name__}: {error}")
            return None


async def set_count(client: Client, read: DeploymentView, count: int) -> None:
    """Does nothing if somebody has changed the deployment since it was read."""
    try:
        await in_thread(
            "scale", partial(client.update_deployment, read.name, if_match=read.etag, replicas=count)
        )
        log.info("scaled %s from %d to %d", read.name, read.replicas, count)
    except WeightlineError as error:
        if error.reason.cause != "etag_mismatch":
            raise
