# A ramp of Pods took more than one copy from the origin

**Found by.** A model that ran the benchmarks of 0.5.0, where a ramp on 330 nodes took 1.51 copies. Another traced it on 44 nodes.

**How it showed.** Within 80 ms of the end of a relay's own fetch, peers that were behind it logged "the connection was closed". The heir of the origin's
reader then read the rest from the origin. The planner's routes were right throughout.

**Cause.** An upload looks up its file, waits for the link's cap, and then reads. If the relay's fetch ended in between, the staged file had been renamed and its
descriptor closed, so the read failed and the connection with it.

**Fix.** A failed read of an arriving file goes on from the whole file that is now on offer.

**Tried and dropped.** The first suspect was that a finished receiver leaves the fan-out before its copy is listed. The logged plans showed no such gap.

**Test.** `tests/contract/transfer/test_relay.py`. With `python -m bench.kubernetes_pods ramp --machines 44`, two runs before the fix lost 20 and 13 connections, and the
fan-out took 1.07 copies. One run after it lost none and took 1.00. The ramp on 330 nodes was not run again.

All three runs print one copy more. The origin sent that at its own full rate, four times a machine's link, when the last machines evicted what had filled their disks.
So it seems to be the read that precedes giving up another version's last copy, which 0.5.0 did not make.

**Cost.** None.

**Scripts.** None.
