# A rolled-back release's cache was inherited ten releases later

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** The cache of a new tag began with what the bad one had written.

**Cause.** The scheduler excluded what the deployment's history showed as rolled back, and that history is short.

**Fix.** It admits only what the history shows to have served and stayed. That also covers a deployment that is deleted and made again.

**Test.** `test_a_rollback_counts_although_the_history_has_dropped_it`.

**Cost.** A deployment's first release inherits nothing, and none inherits from over ten releases back.
