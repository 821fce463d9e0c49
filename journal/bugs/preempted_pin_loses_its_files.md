# A preempted `pin` start lost its GPU and its files under its server

**Found by** an independent test of leads from the known issues, by a model.

**How it showed.** The start became `stopped` while an outside process still had its file open. The winner ran on its GPU, and the next start evicted the copy.

**Cause.** Pins were chosen as losers like any other start, although nothing ends their servers. The manual only warned of that.

**Fix.** A pin is never a loser, and a request for a preemptible one gets 400. Accepting it in silence would have let any team hold GPUs beyond its quota for good.

**Test.** `tests/unit/policy/scheduler/test_choice_of_losers.py`.

**Cost.** A program that asks for preemptible pins must drop that flag. Those from before the upgrade, and those that are pins only by a machine's default runtime, still count against no quota.
