# A cache that a power cut had torn reached the next server

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** That server failed on a half-written entry.

**Cause.** Only an agent that saw a server end doubted its folder, and only in memory.

**Fix.** A whole folder is synced and [sealed](../sealed-caches.md). A new agent gives out no folder that differs from its seal, unless ready servers have run on it throughout.

**Test.** `test_after_a_power_cut_a_cache_is_used_only_as_it_was_sealed`.

**Cost.** The caches of 0.7.0 have no seal, so each is compiled once more. So is one that a serving process wrote to before a power cut.
