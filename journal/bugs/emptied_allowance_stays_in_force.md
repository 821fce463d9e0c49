# A withdrawn allowance stayed in force

**Found by.** A model that tested Kubernetes.

**How it showed.** With a namespace's last version commented out, `helm upgrade` succeeded, the namespace went on mounting, and
the gate controllers crashed at their next start. A Pod that was waiting during a withdrawal, or whose node rebooted, also mounted
the withdrawn version.

**Cause.** The chart wrote `null`, and the gate controller kept its old settings when it could not read new ones. The allowance
was checked only at the claim.

**Fix.** The chart has a schema, writes an emptied list as an empty one, and replaces the gate controllers when their settings
change. Settings that cannot be read allow nothing. A withdrawal ends the queued starts that it forbids. Each node's orders name
the starts that may make no new mount, and the agent grants a mount only for a start that its orders list and do not forbid.

**Tried and dropped.** Nothing else was tried.

**Test.** `tests/system/kubernetes/test_chart_values.py`, the tests of withdrawals in `tests/unit/policy/agent/test_pods.py` and
`tests/unit/policy/scheduler/test_pods.py`, and two in `tests/system/kubernetes/test_gate.py`.

**Cost.** Values with unknown names now fail `helm`. A change of allowances sends new orders to every node that has a Pod. An
agent of 0.5.0 ignores the new field, so there only queued starts are refused.

**Scripts.** `emptied_allowance_stays_in_force`, `withdrawn_namespace_still_mounts`.
