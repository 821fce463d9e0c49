# A restore stopped a group that was reloading

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Rank 0 had loaded the new version and rank 1 was in its hook. After the restore both were stopped.

**Cause.** The members were adopted with different versions, and that alone doomed the group.

**Fix.** It is doomed only if every member is heard, none is in a hook, and their versions still differ. Otherwise its records follow the servers.

**Test.** `test_a_group_that_is_adopted_during_a_reload_goes_on_once_the_hook_returns` in `tests/unit/policy/scheduler/test_group_life.py`.

**Cost.** None.
