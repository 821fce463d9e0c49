# A crashed replica's GPUs were reserved for a replica that could not fit

**Found by.** An independent test of the scheduler, by a model.

**How it showed.** Two deployments shared a machine, and a third waited for all of it. After one crash, half of the machine stood idle for good.

**Cause.** A failed replica's GPUs were kept only in a roll or a group. Otherwise its deployment stood last in the queue.

**Fix.** They are now kept for every launched replica. A deployment that only replaces what it had, after a loss, in a drain or in a roll, also passes a reservation of its priority that needs another deployment's replica to leave. Not reserving there at all would starve wide replicas in a fleet of autoscaled deployments.

**Test.** `tests/unit/policy/scheduler/test_room_of_replacements.py`.

**Cost.** A wide replica no longer profits from another deployment's crash, unless it has a higher priority and fits at once.
