# A lower priority took the machines that a waiting group needed

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Two machines came free 3 s apart, and a replica of one GPU took the first.

**Cause.** A group reserved nothing until all its machines were in sight.

**Fix.** It reserves those that it has, but only against lower priorities, so two groups still cannot wait for each other.

**Test.** `tests/unit/policy/scheduler/test_finding_room.py`.

**Cost.** Machines can stand idle for a group that never gets the rest. Preemptible work may use them.
