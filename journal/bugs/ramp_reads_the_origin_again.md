# A ramp of Pods took more than one copy from the origin

**Found by.** A model that ran the benchmarks of 0.5.0, where a ramp on 330 nodes took 1.51 copies. Another traced it on 44 nodes.

**How it showed.** Within 80 ms of the end of a relay's own fetch, peers that were behind it logged "the connection was closed". The heir of the origin's
reader then read the rest from the origin. The planner's routes were right throughout.

**Cause.** An upload looks up its file, waits for the link's cap, and then reads. If the relay's fetch ended in between, the staged file had been renamed and its
descriptor closed, so the read failed and the connection with it.

**Fix.** A failed read of an arriving file goes on from the whole file that is now on offer.

**Tried and dropped.** The first suspect was that a finished receiver leaves the fan-out before its copy is listed. The logged plans showed no such gap.

**Test.** `tests/transfer/test_handover.py`.

**Cost.** None.

**Scripts.** None.
