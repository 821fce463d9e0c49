# Damage between a Pod's two mounts kept the Pod and the repair waiting for each other

**Found by.** A model that tested Kubernetes, as a lead from reading. It was repeated in the agent's state machine only.

**How it showed.** A Pod's first volume was mounted, and the check for its second found damage. The Pod's start failed, so nothing evicted it, and its first mount kept the copy from being repaired.

**Cause.** A pin that could not give a further mount was always ended. That is right only after a reboot, when nothing is mounted.

**Fix.** If the Pod has a mount, the pin stays and only the waiting volumes are refused. The damage is then reported, and the Pod is evicted.

**Tried and dropped.** Nothing else was tried.

**Test.** `tests/unit/policy/agent/test_pods.py`.

**Cost.** None.

**Scripts.** None.
