"""The placements that Weightline is measured against. Neither verifies a copy before its server reads it."""

import dataclasses
from collections.abc import Sequence

from msgspec.structs import replace

from weightline.policy.planner import Feature, PlannerSettings
from weightline.policy.planner.caching.value import Values
from weightline.policy.planner.index.copies import CopyIndex
from weightline.policy.planner.index.entities import MachineEntry, VersionState
from weightline.policy.planner.index.masks import Mask, sample, without
from weightline.policy.planner.placement.soonest import Choice, ChooserFactory, SoonestReady
from weightline.policy.scheduler import SchedulerSettings
from weightline.policy.sites.splitting import Pick, split
from weightline.records.anywhere import Offer

# Kubernetes' thresholds are 23 and 1000 MiB. They are scaled from a 3.8 TB disk to the fleet's own,
# because otherwise a scaled-down fleet would get no locality at all and be too easy to beat.
_LEAST_SHARE_OF_DISK = 23 * 2**20 / 3.8e12
_MOST_SHARE_OF_DISK = 1000 * 2**20 / 3.8e12


class Baseline(PlannerSettings):
    """The Kubernetes-like policy.

    Every feature of the planner is off, so nothing is warmed and agents evict what they used least recently.
    """

    without: frozenset[Feature] = frozenset(Feature)
    spare_replicas: dict[str, int] | None = None
    """By model, fixed counts in place of the fleet's `standby`. They give way as standbys do."""


class Serverless(Baseline):
    """A stronger rival, for the simulator only. Like ServerlessLLM, it knows what is in each memory."""


class Roomiest(PlannerSettings):
    """Weightline within each site, but `anywhere` goes to the site with the most free GPUs."""


POLICIES = {"weightline": PlannerSettings(), "kubernetes": Baseline(), "serverless": Serverless()}
"""Those that differ within one cluster."""
_EVERY_POLICY = POLICIES | {"roomiest": Roomiest()}


def settings_of(policy: str) -> PlannerSettings:
    return _EVERY_POLICY[policy]


def policy_of(settings: PlannerSettings) -> str:
    return next(name for name, known in _EVERY_POLICY.items() if type(known) is type(settings))


def chooser_for(settings: PlannerSettings) -> ChooserFactory:
    if isinstance(settings, Serverless):
        return NearestTier
    return KubernetesScores if Feature.SECONDS in settings.without else SoonestReady


def by_free_gpus(offers: Sequence[Offer], replicas: int) -> list[Pick]:
    """Fills the site with the most free GPUs, and then the next. It knows them all at once, and exactly."""
    picks: list[Pick] = []
    for offer in sorted(offers, key=lambda offer: -offer.free_gpus):
        picks += split([offer], replicas - sum(pick.replicas for pick in picks))
    return picks


def _best_fit(index: CopyIndex, machines: Mask) -> MachineEntry:
    tightest = next(found for level in index.fleet.by_free_gpus if (found := level & machines))
    return index.fleet.hosts[sample(tightest, 1, index.rng)[0]]


class NearestTier:
    """Chooses the least time to load: from memory, a disk or the network, behind any load under way."""

    def __init__(self, index: CopyIndex, values: Values) -> None:
        self._index = index

    def would_stay(self, host: MachineEntry, version: VersionState, gpus: int, now: float) -> bool:
        return False

    def choose(self, version: VersionState, gpus: int, candidates: Mask, now: float) -> Choice:
        index = self._index
        read_s, fetch_s = index.rates.read_s(version), index.rates.fetch_s(version)
        arriving = [(fetch.remaining_s(now), host.bit) for host, fetch in version.fetches.items()]
        tiers = [
            (0.0, version.holders & version.verified),
            (read_s / 2, version.loading),
            (read_s, without(version.holders, index.reading)),
            *arriving,
            (fetch_s, without(candidates, index.fetching | version.holders)),
            (2 * read_s, version.holders),
            (2 * fetch_s, candidates),
        ]
        seconds, machines = min(((s, m & candidates) for s, m in tiers if m & candidates), key=lambda t: t[0])
        return Choice(_best_fit(index, machines), seconds, "would load it soonest")


class KubernetesScores:
    """Chooses the machine that kube-scheduler would score highest."""

    def __init__(self, index: CopyIndex, values: Values) -> None:
        self._index = index

    def would_stay(self, host: MachineEntry, version: VersionState, gpus: int, now: float) -> bool:
        return False

    def choose(self, version: VersionState, gpus: int, candidates: Mask, now: float) -> Choice:
        fleet = self._index.fleet
        disk_bytes = max(1, fleet.disk_bytes) / max(1, fleet.size)
        spread_share = (
            version.bytes * (version.holders & fleet.alive).bit_count() / max(1, fleet.size) / disk_bytes
        )
        locality = (spread_share - _LEAST_SHARE_OF_DISK) / (_MOST_SHARE_OF_DISK - _LEAST_SHARE_OF_DISK)
        choices = []
        for machines, score, seconds in (
            (candidates & version.holders, min(1.0, max(0.0, locality)), 0.0),
            (without(candidates, version.holders), 0.0, self._index.rates.fetch_s(version)),
        ):
            if machines:
                host = _best_fit(self._index, machines)
                score += 1 - ((host.level or 0) - gpus) / max(1, host.spec.gpus)
                choices.append((score, Choice(host, seconds, f"has the highest score, {100 * score:.0f}")))
        return max(choices, key=lambda scored: scored[0])[1]


def as_baseline(settings: SchedulerSettings) -> SchedulerSettings:
    """Makes a live controller's scheduler follow the baseline."""
    planner = replace(settings.planner, without=Baseline().without)
    return dataclasses.replace(settings, planner=planner, chooser=KubernetesScores)
