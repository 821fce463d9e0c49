# An adapter ended every replica twice before one was spared

**Found by** a reading of the code, by a model.

**How it showed.** A trusted adapter crashed all three servers. Their replacements all got it back after 30 s, and crashed together again.

**Cause.** Servers that crashed together counted as one crash, and a replica was spared only after two. A replacement that had been ordered to load it before the last crash also passed for a survivor, and cleared the count.

**Fix.** Crashes of several servers that leave no replica count as two. A server that has yet to run takes on the new watch. See [the decision](../sparing-a-replica.md).

**Test.** `tests/unit/policy/scheduler/test_bad_adapters.py`.

**Cost.** If something else ends all servers, their adapters do without one replica for an hour, or until the next `attach`.
