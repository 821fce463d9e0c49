# A slow bucket held up `verify` of every other version

**Found by** a model that tested the agent. Scripts: `slow_bucket_holds_up_every_verify`, `slow_bucket_blocks_every_eviction`.

**How it showed.** After a `verify` of a version in a bucket that sent 20 kB/s, `verify` of 2 MB at a healthy origin had not ended after 180 s.

**Cause.** All buckets shared four slots, and a range keeps its slot while it trickles.

**Fix.** Each bucket has slots of its own, also for the scrub. A pass whose caller has left still goes on, and holds up only its own bucket.

The same tester then showed that such a bucket held a start for hours, although another copy could go at once (`slow_bucket_blocks_every_eviction`). The proofs for eviction and `forget` read one large version at a time, and now do so for each bucket. That alone left the script failing, since no other last copy was asked about during a read. One now is, if the read is below 10 MB/s after 10 s and would take over ten minutes.
One of its leads was that a bucket which fails ends a plain `verify` of all other versions. A test showed that, and the others are now checked all the same.

**Test.** The last test of `tests/contract/origin/test_slow_proofs.py`, `tests/unit/origin/test_other_buckets.py`, and `test_another_last_copy_is_asked_about_beside_a_read_that_crawls` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** Up to 32 MiB of memory for each bucket that a controller is reading.
