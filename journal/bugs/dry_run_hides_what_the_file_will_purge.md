# A dry run did not list the purges that the file's other changes caused

**Found by** an independent test of everyday use, by a model.

**How it showed.** A file added a rule and dropped a deployment and a kept copy. The dry run listed no purge, and the real run purged two versions.

**Cause.** The rule was judged against the cluster as it was, and an unchanged rule was not judged at all.

**Fix.** `client/purges.py` adds the versions that the file's changes stop sparing, ways back included, for new and standing rules, and leaves out those that the file spares.

**Test.** `test_the_plan_lists_exactly_what_is_purged_once_the_file_lets_go` in `tests/system/client/test_apply.py`.

**Cost.** A plan that changes an entry lists the rules, which asks the other sites.

**Scripts.** `dry_run_hides_what_the_file_will_purge`
