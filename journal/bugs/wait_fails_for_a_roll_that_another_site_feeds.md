# `scale --wait` failed for a roll that another site fed

**Found by** an independent test of the core, by a model. Script: `wait_fails_for_a_roll_that_another_site_feeds`.

**How it showed.** The origin had lost a file. The wait ended with `origin_changed` while the first replica was fetching, and the roll finished.

**Cause.** A version counted as having no source if this site had no holder.

**Fix.** The origin is not blamed while a fetch advances, as from another site, a delta or a shared file.

**Test.** `tests/unit/policy/scheduler/test_supply.py`.

**Cost.** For a version that is truly lost, the reason comes only once the fetch has met the loss.
