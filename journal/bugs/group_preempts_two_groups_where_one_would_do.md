# A group preempted two groups where one would do

**Found by** an independent test of the scheduler, by a model.

**How it showed.** It took one machine from each, where it had copies.

**Cause.** No rank knew whom the earlier ones had doomed. Once they did, a member still moved to its copy afterwards.

**Fix.** Each rank prefers the machines of replicas that are doomed. A move that only gains time may take no higher priority than it spares.

**Test.** `tests/unit/policy/scheduler/test_choice_of_losers.py`.

**Cost.** The winner may have to fetch.
