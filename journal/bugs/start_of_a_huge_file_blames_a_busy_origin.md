# A fetch of a huge file read its chunk list some fifty times, and blamed the origin

**Found by** an independent test of the limits, by a model.

**How it showed.** A file of 1.6 TB has a list of 24 MB. The origin sent 1.3 GB at its full rate before the first byte counted, while the reason said that "it sends only 0.0 kB/s". The same followed an agent's restart in a large fetch. On 2,000 agents, lone cold starts showed `origin_unavailable` while their links were full.

**Cause.** Each stripe read the list for itself, saw no progress in that read, gave the origin up and asked again. Any 2 s without a whole chunk from the origin counted as its absence.

**Fix.** The stripes share one read, which has the time that its length needs. The origin is called unavailable only if a request has failed, or if it has given this machine's fetches nothing at all for 2 s. A source that is given up is described by what came from it, since the receiver's own link may be the cause.

**Test.** `tests/contract/transfer/test_busy_origin.py`.
