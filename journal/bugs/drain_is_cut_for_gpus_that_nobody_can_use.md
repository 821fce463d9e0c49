# A drain was cut short for GPUs that no replica could use

**Found by** an independent test of the scheduler, by a model.

**How it showed.** The count fell and rose again, and a server on a cordoned machine was ended 3 s into its 30 s.

**Cause.** Any refusal ended drains, whatever their end would gain.

**Fix.** The model of room that a roll uses picks the drains that are in the way.

**Test.** `tests/unit/policy/scheduler/test_whole_drains.py`.

**Cost.** None.
