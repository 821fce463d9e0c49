# A standing retirement or purge was lost with the site that was asked

**Found by** a reading of the code, by a model.

**How it showed.** The caller was told that the request stood. After a restore or a removal of that site the consents were given back, and the version could be started again.

**Cause.** A restored proposal might have been refused since, so all were dropped.

**Fix.** Refusals are now final at the site that gives them, so a proposal can safely be [resumed from a consent](../standing-consents.md).

**Test.** The stories `..._after_the_askers_restore` and `..._after_the_askers_removal` in `tests/support/simulation/request_stories.py`.
