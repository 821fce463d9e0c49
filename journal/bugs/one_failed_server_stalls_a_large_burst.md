# One failed server made a large burst stall and unseat the leader

**Found by** an independent test of the system's limits, by a model.

**How it showed.** A deployment of 5,000 replicas fetched on 2,000 light agents, and its servers failed on one machine. The leader changed twice in 30 s, and a small write took 1.9 s in the median.

**Cause.** `Placer.moves` looks for a better machine for each queued start. After one search in vain it skipped the other starts of that spec, but only if the first avoided no machine. One failure gives every start of the release a machine to avoid, so each pass searched for all of them in one step. Members of groups, and starts on slow machines or on machines with no room, were always searched one by one.

**Fix.** A pass gives up on a kind of start after 16 searches in vain, and on a version after 256. Keying the shortcut by the avoided machines would have mended only the first case.

**Cost.** A start that could move stays where it is for as long as 16 later starts of its kind cannot.

**Test.** `tests/unit/policy/planner/test_bounded_moves.py`.
