"""The deployment controller: keeps each deployment at its count, and rolls it from release to release.

`desired` applies requests, `editions` restarts, and `plan` says how many replicas of which release should
run. `census` sorts the replicas, with the help of `ages` and `stuck`. `rollout` is the state machine, and
states its invariants. `outgoing` chooses the old replicas that go, and `room` keeps the GPUs that they free.
`failures` paces and halts a release whose servers end, `explaining` words the reason, `restoring` deals with
a setting that came from a backup, `adopting` and `naming` bring that up to date, `reloading` moves replicas
to a release in place, `spares` says where and when those of absent machines are replaced, `supply` whether a
release can be had, and `controller` when each runs.
"""

from weightline.policy.scheduler.deployments.context import Context
from weightline.policy.scheduler.deployments.controller import Deployments

__all__ = ["Context", "Deployments"]
