# A plain start inherited the cache of a release that a deployment had rolled back

**Found by** reading the journal, by a model.

**How it showed.** A start outside any deployment was told to begin with the compile cache of the bad tag.

**Cause.** Only a replica's own deployment was consulted.

**Fix.** The catalog's mirror keeps, for each version, the deployments whose history shows it as rolled back. A plain start inherits from none of those.

**Test.** `test_a_plain_start_inherits_nothing_from_a_release_that_any_deployment_has_rolled_back` in `tests/unit/policy/scheduler/test_inheritance.py`.

**Cost.** None. Once the history has dropped the release, a plain start can inherit from it again. If it then fails, the next begins with an empty folder.
