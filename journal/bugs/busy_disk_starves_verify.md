# Starts could hold up `verify` and a holder's vouching without end

**Found by** the agent's developer, on the suspicion that a holder's other reads keep a start waiting for ever. It was shown on the agent's state machine, and not on a cluster.

**How it showed.** A read that was asked for did not begin while any start's read was under way. Meanwhile the machine that waited to evict saw those reads as progress. By reading, that wait did end: a holder is given up after 10 s and the time to read its copy at 100 MB/s, and a later try counts only once it gets further. But it could take 23 minutes for 140 GB, and end in a failure. `verify` had only its limit of four hours.

Beside it, a `verify` that was under way when the store was replaced answered that nothing was damaged, with no copy checked.

**Cause.** Such reads began only on a quiet disk. And a copy that had left the account counted as evicted.

**Fix.** After 10 s the read runs beside the starts. One that is under way when the agent takes stock of its disk is refused, as a new one already was.

**Test.** `tests/unit/policy/agent/test_asked_reads.py`.

**Cost.** Starts share the disk with such a read after those 10 s.
