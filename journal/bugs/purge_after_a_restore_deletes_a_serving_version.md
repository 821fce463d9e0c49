# After a restore, `purge` deleted a version that an unheard machine served

**Found by** an independent test of an operator's tools, by a model. Script: `purge_after_a_restore_deletes_a_serving_version`.

**How it showed.** With the agent away, unforced calls of `retire` and `purge` both succeeded.

**Cause.** They judged by the backup's records.

**Fix.** A machine that has not reported since the restore counts as a user of every version from before it. That holds back `purge` and rules, and `retire` too while a deployment's release is known to be out of date.

**Test.** `test_a_machine_that_is_unheard_since_a_restore_may_need_any_version_from_before_it` in `tests/unit/policy/test_needs.py`.

**Cost.** After a restore, such a purge needs `declare-dead` for each machine that is gone.
