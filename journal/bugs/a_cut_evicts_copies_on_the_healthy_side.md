# A cut of a third of a site made the rest evict copies

**Found by** an independent test on 2,000 real agents, by a model.

**How it showed.** About 7 s after the cut, idle machines evicted 2,882 copies, or 2% of all, and the origin spent up to 1.9 cores on their checks.

**Cause.** A machine counts marked copies towards its reserve. Marks need three custodians that answer, and a cut of a third takes one from seven versions in ten. The leader rightly waits for those to return, but each full machine made up for the lost marks with free space at once. A restart of all agents did the same.

**Fix.** Orders name the copies whose marks are only suspended, because a sound custodian is away or drains. These still count towards the reserve, unless the origin has lost the version, and still go only after their checks. Counting every copy that has another custodian was tried first. It needs no new field, but it also shrank the reserve when nothing had failed, and the simulated `small disks` then refused two starts.

**Test.** `test_nothing_goes_merely_because_the_custodians_of_marked_copies_are_away` in `tests/unit/policy/test_reserve.py`.

**Cost.** During such a cut, a start that needs the room of those copies has their checks still to make.
