# A half-adopted group was not replaced

**Found by** an independent test of restores, by a model.

**How it showed.** A group was newer than the backup, and one of its machines was down. It stayed `placed` with no reason, beside idle machines.

**Cause.** The absent member had no record, and the deployment looked only at the records.

**Fix.** A member that has not been heard of counts like a silent one, and the group's reason names its machine.

**Test.** `tests/simulation/scheduler/test_restored_wishes.py`.
