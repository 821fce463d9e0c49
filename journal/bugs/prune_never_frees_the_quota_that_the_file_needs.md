# `apply --prune` never reached the deletion that would free a quota

**Found by** an independent test of the connectors, by a model.

**How it showed.** A team at its quota dropped one deployment and widened another. Every try stopped at the refusal.

**Cause.** Deletions come last, and `apply` stopped at the first refusal.

**Fix.** After a refusal over the quota, and only then, that team's deployments are deleted first and the write is tried once more.

**Test.** `test_a_deletion_goes_first_if_it_frees_the_quota_that_a_write_needs` in `tests/system/client/test_apply.py`.

**Scripts.** `prune_never_frees_the_quota_that_the_file_needs`
