# A killed prestarted process left a torn cache

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** The next start's process found a half-written entry.

**Cause.** The agent did not doubt a folder when it had itself killed the process.

**Fix.** After any end before readiness, the folder is used only if it is still as it was [sealed](../sealed-caches.md). That is checked before each launch, so a quick retry cannot get ahead of the deletion.

**Test.** `test_what_a_killed_prestart_was_writing_reaches_no_server`.

**Cost.** None.
