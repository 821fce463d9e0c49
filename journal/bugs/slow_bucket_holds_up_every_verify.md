# A slow bucket held up `verify` of every other version

**Found by** a model that tested the agent. Script: `slow_bucket_holds_up_every_verify`.

**How it showed.** After a `verify` of a version in a bucket that sent 20 kB/s, `verify` of 2 MB at a healthy origin had not ended after 180 s.

**Cause.** All buckets shared four slots, and a range keeps its slot while it trickles.

**Fix.** Each bucket has slots of its own, also for the scrub. A pass whose caller has left still goes on, and holds up only its own bucket. The proofs for eviction and `forget` still read one large version at a time, in whichever bucket.

**Test.** The last test of `tests/origin/test_slow_proofs.py`.

**Cost.** Up to 32 MiB of memory for each bucket that a controller is reading.
