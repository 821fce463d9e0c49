# `anywhere` said `model_too_large` of a version that fits a site that was cut off

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `anywhere_says_too_large_during_a_cut`.

**How it showed.** A request that had run in another site was refused with that code during a cut.

**Cause.** The code was taken from the sites that had answered.

**Fix.** While a site is silent, the refusal is `no_capacity` with the cause `site_unreachable`, unless its reason holds in every site.

**Test.** `test_nothing_is_said_that_a_silent_site_could_make_untrue` in `tests/unit/policy/sites/test_splitting.py`.

**Cost.** None.
