# After reloads, a new server inherited a rolled-back release's entries

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** A reload was rolled back, and the next release reloaded. A further replica began with the bad release's cache.

**Cause.** Only the last writer of a reloaded folder was judged.

**Fix.** Such a folder is inherited only by the one release that was reloaded on it, or while it is still as it was [sealed](../sealed-caches.md) before any reload.

**Test.** `test_after_several_reloads_a_cache_passes_on_only_if_they_wrote_nothing`.

**Cost.** After several reloads that wrote to a cache, a new server compiles afresh.
