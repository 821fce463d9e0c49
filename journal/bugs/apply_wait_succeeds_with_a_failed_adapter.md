# `apply --wait` judged by views from before its writes

**Found by** an independent test of everyday use, by a model.

**How it showed.** It exited 0 while an adapter had failed on every new replica, and exited 1 over a runtime that no replica had any more.

**Cause.** The wait began with the views that the plan had read.

**Fix.** Deployments are read again after the writes, and attachments once the deployments have settled.

**Test.** `test_the_wait_judges_attachments_by_what_follows_the_writes` in `tests/system/client/test_apply.py`.

**Scripts.** `apply_wait_succeeds_with_a_failed_adapter`, `apply_wait_fails_on_the_runtime_that_is_leaving`
