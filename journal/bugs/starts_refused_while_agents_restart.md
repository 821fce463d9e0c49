# Starts were refused or left unanswered while all agents restarted

**Found by** an independent test on 2,000 real agents, by a model.

**How it showed.** All agents restarted during a cold burst of 600. Single starts waited up to 17.5 s for an answer, calls failed with "the scheduler's queue is full", and four starts were refused with `no_capacity` seconds before thousands of GPUs were back. The burst took three floors and 8 to 9 copies from the origin.

**Cause.** There were four. Registrations stood in the same line as callers, and only starts were shed from it. A fleet that was wholly silent counted as having no capacity. Half-fetched starts moved to whichever machine came back first. And a fetch whose plan was 3 to 6 s late read the origin, which made the next plans later still.

**Fix.** Joining machines have a line of their own, which takes turns with the callers'. While most of the fleet has just gone away, a start is queued for the GPUs that those machines will have, and a half-fetched one waits for its machine. A fetch outwaits a late plan while there is a leader, and trees with many strays are built anew. See [the decision](../bursts-under-mass-faults.md).

**Test.** `tests/unit/policy/fanout/test_disorder.py`, `tests/unit/controller/test_large_fleets.py`, `tests/unit/policy/scheduler/test_mass_restarts.py`, and the two tests of a late plan in `tests/contract/transfer/test_busy_origin.py`.

**Cost.** If most of a fleet is really lost, starts in the next 30 s are queued with `machine_silent` instead of refused, and fail afterwards.
