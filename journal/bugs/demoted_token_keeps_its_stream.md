# A demoted token kept its stream, and the gate's token relabelled plain machines

**Found by** a model that tested the guards and credentials.

**How it showed.** A token that was moved to `metrics` went on receiving events. A group from the gate controller toggled an empty label on machines that are not Kubernetes nodes.

**Cause.** The stream asked only whether the token had any role. The planner applied groups to every listed machine.

**Fix.** The stream asks for the `read` role, and a backup or a restore's upload ends with its token. Groups apply only to Kubernetes nodes.

**Test.** `test_a_demoted_token_loses_its_stream` in `tests/system/api/test_strangers.py`, and `tests/unit/policy/scheduler/test_pods.py`.

**Cost.** None.

**Scripts.** `demoted_token_keeps_its_stream`, `gate_token_relabels_plain_machines`
