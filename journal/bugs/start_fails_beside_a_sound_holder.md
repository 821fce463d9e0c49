# Starts failed with `origin_changed` beside a sound holder

**Found by** a model that tested transfers. Script: `start_fails_beside_a_sound_holder`.

**How it showed.** With a file lost at the origin, starts failed within seconds if the only holder was busy, slow or paused for a moment.

**Cause.** Three misses at the origin ended a fetch whatever its peers had, a reader's reason sent its children to the origin too, and the scheduler then called the start hopeless.

**Fix.** A stripe that has, or has had, a peer waits 20 s without progress before it fails, and does not pass that reason on meanwhile. Chunks from a peer reset the count. The scheduler tries another machine while the catalog lists a holder.

**Test.** The two tests of a holder in `tests/unit/transfer/test_hard_sources.py`.

**Cost.** Where no holder can be reached, such a start fails 20 s later for each machine that it tries, of at most eight.
