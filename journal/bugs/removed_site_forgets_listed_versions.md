# A removed site called a version unknown that it had just listed

**Found by** an independent test of earlier leads, by a model. Script: `removed_site_forgets_listed_versions`.

**How it showed.** After its removal, the site answered 404 for a version that another had saved.

**Cause.** A site imports a version at its first use, and a removed one imported nothing.

**Fix.** It goes on importing from the origin the names that it has on record as saved.

**Test.** `no_site_denies_a_version_of_which_it_has_heard` in `tests/simulation/test_asking_stories.py`.

**Cost.** None. A removed guest has no way to the origin, and keeps only what it has imported.
