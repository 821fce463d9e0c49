# In a guest, `apply` let the fleet's rule purge a version that it was moving

**Found by** an independent test of this round's fix of `apply`, by a model.

**How it showed.** An adapter moved between a guest's deployments. A write was refused after the detach, and the fleet's rule purged the adapter.

**Cause.** A guest has no rules, so its plan showed no purge and kept nothing.

**Fix.** The guest asks a trusted site, which names only the versions that admit it, and gives no reasons. If none answers, the plan assumes that a rule would take whatever is let go.

**Test.** `test_a_guests_plan_knows_the_fleets_rules_on_the_versions_that_admit_it` in `tests/system/sites/test_guests_and_the_origin.py`.

**Cost.** In a guest, a plan that changes or deletes an entry asks one question across sites.

**Scripts.** `guests_apply_purges_a_moving_version`
