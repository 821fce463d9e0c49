"""The placement that Weightline is measured against: Kubernetes' ImageLocality plus MostAllocated."""

from random import Random

from weightline.policy.planner import Feature, PlannerSettings
from weightline.policy.planner.copy_index import CopyIndex
from weightline.policy.planner.entities import VersionState
from weightline.policy.planner.masks import Mask, any_member, without
from weightline.policy.planner.placement import Choice, ChooserFactory, SoonestReady
from weightline.policy.planner.reserve import Reserve

# Kubernetes' thresholds are 23 and 1000 MiB. They are scaled from a 3.8 TB disk to the fleet's own,
# because otherwise a scaled-down fleet would get no locality at all and be too easy to beat.
_LEAST_SHARE_OF_DISK = 23 * 2**20 / 3.8e12
_MOST_SHARE_OF_DISK = 1000 * 2**20 / 3.8e12


class Baseline(PlannerSettings):
    """Every lever is off, so nothing is warmed and agents evict what they used least recently."""

    without: frozenset[Feature] = frozenset(Feature)


def settings_of(policy: str) -> PlannerSettings:
    return Baseline() if policy == "kubernetes" else PlannerSettings()


def policy_of(settings: PlannerSettings) -> str:
    return "kubernetes" if isinstance(settings, Baseline) else "weightline"


def chooser_for(settings: PlannerSettings) -> ChooserFactory:
    return KubernetesScores if Feature.SECONDS in settings.without else SoonestReady


class KubernetesScores:
    """Chooses the machine that kube-scheduler would score highest."""

    def __init__(self, ledger: CopyIndex, reserve: Reserve, rng: Random) -> None:
        self._ledger = ledger
        self._rng = rng

    def choose(self, stock: VersionState, gpus: int, candidates: Mask, now: float) -> Choice:
        fleet = self._ledger.fleet
        disk_bytes = max(1, fleet.disk_bytes) / max(1, fleet.size)
        spread_share = (
            stock.bytes * (stock.holders & fleet.alive).bit_count() / max(1, fleet.size) / disk_bytes
        )
        locality = (spread_share - _LEAST_SHARE_OF_DISK) / (_MOST_SHARE_OF_DISK - _LEAST_SHARE_OF_DISK)
        choices = []
        for machines, score, seconds in (
            (candidates & stock.holders, min(1.0, max(0.0, locality)), 0.0),
            (without(candidates, stock.holders), 0.0, self._ledger.fetch_s(stock)),
        ):
            if machines:
                host = fleet.hosts[any_member(fleet.tightest(machines, gpus), self._rng)]
                score += 1 - ((host.level or 0) - gpus) / max(1, host.spec.gpus if host.spec else 0)
                choices.append((score, Choice(host, seconds, f"has the highest score, {100 * score:.0f}")))
        return max(choices, key=lambda scored: scored[0])[1]
