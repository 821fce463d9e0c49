# A full disk under the caches made a reload stop the server

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** The start failed with `hook_failed`, although its hook had never run.

**Cause.** The keeper first noted the reload in a file beside the cache, and took an error there for the hook's.

**Fix.** That file is gone. The reload is in the keeper's notes, and what it writes shows as a difference from the [sealed](../sealed-caches.md) state.

**Test.** `test_a_reload_needs_nothing_of_the_caches_disk`.

**Cost.** None.
