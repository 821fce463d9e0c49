# A read that waited for another site showed a dead server as well

**Found by** a model that reviewed changed checks.

**How it showed.** Just after an outage, a start was `running` with no reason although its end had been committed during the read.

**Cause.** The record was read before the wait and the doubts after it, and the commit of an end removes a doubt. Explanations and answers to other sites had the same order.

**Fix.** The doubts remember which replicas they lost in that way, and every reader asks whether they cover its record.

**Test.** `a_read_that_waits_for_another_site_shows_no_dead_server_as_well` in `tests/support/simulation/restore_stories.py`.

**Cost.** None.
