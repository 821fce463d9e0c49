# A deployment write's reply showed another writer's state

**Found by.** Models that checked a record of clients' requests and followed leads.

**How it showed.** `--wait` succeeded for a release that never served, the reply's `etag` let a conditional write undo another's,
and a PUT that had been committed got 404.

**Cause.** The reply was rendered from the mirror after the commit, which could hold later writes.

**Fix.** The leader puts the written deployment in the outcome and in the key's record, and the reply shows that. If it has been
overtaken, it is never `settled`.

**Test.** `tests/system/api/test_outcomes.py`, `test_a_reply_shows_its_own_write_whatever_has_followed`.

**Cost.** Each deployment write's key record grows by the desired state. While a controller of 0.5.0 leads, the reply is still the
mirror's, or 503 if the deployment has gone.

**Scripts.** `wait_succeeds_for_another_release`, `reply_carries_anothers_etag`, `committed_put_gets_404`.
