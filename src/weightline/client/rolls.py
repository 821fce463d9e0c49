"""Waits for a change of a deployment to be complete."""

import time
from collections.abc import Callable
from math import inf
from operator import attrgetter

from weightline.client.patience import Patience
from weightline.records.deployments import CRASH_LOOP, KEEPS_FAILING, NO_SOURCE
from weightline.records.reasons import Code, WeightlineError
from weightline.records.views import DeploymentView

POLL_S = 0.25
NO_SOURCE_S = 15.0
"""Machines try again sooner than this, so a reason from before a repair has gone by then."""

release_of = attrgetter("version", "gpus", "runtime", "params", "labels", "with_versions", "machines", "same")


def wait_until_settled(
    asked: DeploymentView,
    read: Callable[[str], DeploymentView],
    failed_at: Callable[[str], float | None],
    timeout_s: float | None,
    on_poll: Callable[[DeploymentView], None],
) -> DeploymentView:
    """Somebody else may change the count meanwhile, as an autoscaler does, and the wait goes on.

    It then ends although replicas are still draining, since there may always be some.
    A reason that tells of failures outlasts them, so it counts only once a replica fails during the wait.
    """
    latest, has_failed, is_rescaled = asked, False, False
    past_failure_at: float | None = None
    lost_at = inf
    began = read_at = time.monotonic()
    patience = Patience()
    while True:
        if release_of(latest) != release_of(asked):
            message = f"the deployment {asked.name} was given another release meanwhile"
            raise WeightlineError(Code.CONFLICT, message)
        is_rescaled |= latest.replicas != asked.replicas
        if latest.settled or (is_rescaled and _only_drains(latest)):
            return latest
        is_lost = latest.reason is not None and latest.reason.cause == NO_SOURCE
        lost_at = min(lost_at, read_at) if is_lost else lost_at
        if latest.reason and (latest.halted or has_failed or (is_lost and read_at >= lost_at + NO_SOURCE_S)):
            raise WeightlineError.of(latest.reason)
        on_poll(latest)
        if timeout_s is not None and time.monotonic() - began >= timeout_s:
            raise TimeoutError(
                f"{latest.up_to_date} of {latest.replicas} replicas are up to date after {timeout_s:g} s"
            )
        time.sleep(POLL_S)
        with patience.through_outages():
            now = read(asked.name)
            if not now.settled and past_failure_at is None:
                past_failure_at = failed_at(asked.name) or 0.0
            elif not now.settled and now.reason and now.reason.cause in (CRASH_LOOP, KEEPS_FAILING):
                has_failed = (failed_at(asked.name) or 0.0) > (past_failure_at or 0.0)
            latest, read_at = now, time.monotonic()


def _only_drains(shown: DeploymentView) -> bool:
    moved = min(shown.replicas, shown.canary or shown.replicas)
    is_as_specified = (shown.serving, shown.up_to_date) == (shown.replicas, moved) and not shown.reason
    return is_as_specified and bool(shown.counts.get("stopping"))
