"""The deployment controller: keeps each deployment at its count, and rolls it from release to release.

`desired` applies requests, `census` sorts the replicas, `stuck` finds those that will not end, `rollout` is
the state machine and states its invariants, `room` keeps the room that it frees, `failures` judges a release
by how its servers end, `trial` clears it of a machine's faults, and `controller` says when each runs.
"""

from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.controller import Deployments

__all__ = ["Context", "Deployments"]
