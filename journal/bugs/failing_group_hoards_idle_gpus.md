# A group that never started kept idle GPUs from a higher priority

**Found by.** An independent test of the scheduler, by a model.

**How it showed.** A group of priority -10 failed at every launch, and a deployment of priority 10 got none of its 16 idle GPUs.

**Cause.** GPUs that were kept after a failure counted as those of a roll, which only preemption may take.

**Fix.** The deployment records that a failure freed them, and any higher priority may then have them.

**Test.** `test_a_higher_priority_does`.

**Cost.** None that is known.
