"""GPU-seconds and waits by team and by deployment. Only the leader counts them."""

from collections import defaultdict
from collections.abc import Container, Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from weightline.controller.api.histograms import Waits
from weightline.policy.quotas import Account
from weightline.policy.state import CatalogState
from weightline.records.starts import Start
from weightline.records.teams import team_of

MOST_TEAMS, MOST_DEPLOYMENTS = 100, 200
OTHER = "(other)"
"""Stands for all names beyond those. It is no valid name itself."""
SAMPLE_S = 1.0
LINGER_S = 600.0
"""A deleted deployment's series stay for so long, so that their last values are scraped."""


class _Labels:
    """The names that have a label of their own, each with its histogram of waits."""

    def __init__(self, label: str, most: int) -> None:
        meaning = f"From when a replica is wanted until its server is ready, by {label}."
        self.waits = Waits(f"weightline_{label}_start_wait_seconds", meaning, label, [OTHER])
        self._most = most
        self._gone_s: dict[str, float] = {}

    def of(self, name: str) -> str:
        if name and name not in self._gone_s:
            if len(self._gone_s) >= self._most:
                return OTHER
            self._gone_s[name] = 0.0
            self.waits.add(name)
        return name

    def expire(self, existing: Container[str], passed_s: float) -> set[str]:
        ages = {name: 0.0 if name in existing else age_s + passed_s for name, age_s in self._gone_s.items()}
        self._gone_s = {name: age_s for name, age_s in ages.items() if age_s < LINGER_S}
        for name in (expired := ages.keys() - self._gone_s.keys()):
            self.waits.remove(name)
        return expired


class UsageMetrics:
    def __init__(self, state: CatalogState) -> None:
        self._state = state
        self._teams, self._deployments = _Labels("team", MOST_TEAMS), _Labels("deployment", MOST_DEPLOYMENTS)
        self._gpu_s: defaultdict[Account, float] = defaultdict(float)
        self._sampled_at: float | None = None

    def waited(self, start: Start, seconds: float) -> None:
        if start.deployment:
            self._deployments.waits.observe(self._deployments.of(start.deployment), seconds)
        if self._state.teams:
            self._teams.waits.observe(self._teams.of(team_of(start, self._state.teams)), seconds)

    def sample(self, monotonic: float, leads: bool) -> None:
        """Call it at every commit. A follower keeps the time too, to count the gap if it takes over."""
        if self._sampled_at is None:
            self._sampled_at = monotonic
        if (passed_s := monotonic - self._sampled_at) < SAMPLE_S:
            return
        self._sampled_at = monotonic
        if expired := self._deployments.expire(self._state.deployments, passed_s):
            for account in [each for each in self._gpu_s if each.deployment in expired]:
                del self._gpu_s[account]
        for (team, deployment, preemptible), gpus in self._state.quotas.held.items() if leads else ():
            account = Account(self._teams.of(team), self._deployments.of(deployment), preemptible)
            self._gpu_s[account] += gpus * passed_s

    def collect(self) -> Iterator[Metric]:
        seconds = CounterMetricFamily(
            "weightline_gpu_seconds", "The GPUs of live starts, summed over time.", labels=Account._fields
        )
        for (team, deployment, preemptible), value in self._gpu_s.items():
            seconds.add_metric([team, deployment, str(preemptible).lower()], value)
        yield from (seconds, *self._teams.waits.collect(), *self._deployments.waits.collect())


class QuotaGauges:
    def __init__(self, state: CatalogState) -> None:
        self._state = state

    def collect(self) -> Iterator[Metric]:
        gauge = GaugeMetricFamily(
            "weightline_team_gpus",
            "A team's GPUs, of the kinds quota, used and preemptible.",
            labels=["team", "kind"],
        )
        quotas = self._state.quotas
        preemptible = quotas.preemptible()
        for name, team in self._state.teams.items():
            for kind, gpus in (
                ("quota", team.gpus),
                ("used", quotas.used(name)),
                ("preemptible", preemptible[name]),
            ):
                if gpus is not None:
                    gauge.add_metric([name, kind], gpus)
        yield gauge
