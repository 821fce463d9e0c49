# A rule purged the shared cache that a deployment used

**Found by** an independent test of sites, by a model.

**How it showed.** A rule that kept one tag of a cache's name purged the cache of another site's deployment.

**Cause.** The list of needs lacked a deployment's shared cache.

**Fix.** It has it now, so rules and consents count it. An operator's `retire` still withdraws a cache.

**Test.** `test_a_rule_spares_a_shared_cache_and_an_operator_withdraws_it` in `tests/unit/policy/test_retention.py`.
