# A retry with `anywhere` got 409 once the cluster had a name

**Found by** an independent test of sites, by a model. Script: `anywhere_key_conflicts_once_named`.

**How it showed.** After `site set --name`, the same body under the same key got `key_conflict`.

**Cause.** A cluster that is no site records such a request as a plain one, and a site as another command.

**Fix.** On a conflict, a key that is older than the site's own record is compared as the plain request.

**Test.** `test_a_key_from_before_the_cluster_had_a_name_gives_the_same_starts` in `tests/system/sites/test_asking.py`.

**Cost.** A restore hides which record is older. In a restored site, adding `anywhere` to a plain request's body gives that request's starts and not 409.
