"""The deployment controller: keeps each deployment at its count, and rolls it from release to release.

`desired` applies requests, `census` sorts the replicas, `rollout` is the state machine and states its
invariants, `failures` judges a release by how its servers end, and `controller` says when each runs.
"""

from weightline.policy.scheduler.deployments.controller import Deployments
from weightline.policy.scheduler.deployments.rollout import Context

__all__ = ["Context", "Deployments"]
