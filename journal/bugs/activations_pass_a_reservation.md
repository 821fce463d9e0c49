# Several activations took GPUs that were reserved

**Found by** a model that read the activation of standbys against reservations.

**How it showed.** A roll to wider replicas had stopped one, and reserved two GPUs on which standbys ran. Their deployment then activated all six standbys of that machine, and the roll lost its room.

**Cause.** Every standby was asked whether it could be activated before any was. Each alone left the reserved GPUs free.

**Fix.** Each is asked again just before its own activation.

**Tests.** `test_several_activations_together_leave_the_gpus_that_another_deployment_has_reserved` in `tests/unit/policy/scheduler/test_standbys.py`, which fails without the fix.
