"""Since when a deployment has wanted each replica that it lacks. No decision reads it."""

from collections import Counter, deque
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from weightline.policy.scheduler.cache import SchedulerCache
from weightline.records.deployments import Deployment
from weightline.records.starts import Start

MOST_MOMENTS = 32
"""Beyond so many, the two that are closest count as the earlier."""


def after_pass(
    cache: SchedulerCache, deployment: Deployment, started: Sequence[str], lack: int
) -> Deployment:
    """Gives each new replica the moment at which it was wanted, and records those of the `lack` that is left.

    A lower count gives up the latest. A stand-in takes those too, and leaves its roll's steps their own.
    """
    if not (lack or deployment.wanted):
        return deployment
    moments = deque([*_each(deployment), *[cache.now] * (count := lack + len(started))][:count])
    for start in map(cache.state.starts.__getitem__, started):
        is_first = start.spec == deployment.target or moments[0] < (deployment.released_at or 0.0)
        if (at := moments.popleft() if is_first else moments.pop()) < (
            start.activated_at or start.created_at
        ):
            cache.write(replace(start, wanted_at=at))
    return _with(deployment, moments)


def after_failure(deployment: Deployment, failed: Start) -> Deployment:
    """The wait for a replica that never served goes on in its replacement."""
    return deployment if failed.running_at else _with(deployment, (failed.waits_from, *_each(deployment)))


def for_next_release(known: Deployment, running: int) -> tuple[tuple[float, int], ...]:
    """What the count lacks is still wanted, but not the steps of a roll that is over."""
    return _with(known, _each(known)[: max(0, known.replicas - running)]).wanted


def _each(deployment: Deployment) -> list[float]:
    return [at for at, count in deployment.wanted for _ in range(count)]


def _with(deployment: Deployment, moments: Iterable[float]) -> Deployment:
    runs = sorted(Counter(moments).items())
    while len(runs) > MOST_MOMENTS:
        first = min(range(len(runs) - 1), key=lambda index: runs[index + 1][0] - runs[index][0])
        runs[first : first + 2] = [(runs[first][0], runs[first][1] + runs[first + 1][1])]
    return replace(deployment, wanted=tuple(runs))
