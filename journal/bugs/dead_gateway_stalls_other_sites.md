# A gateway that died during a fetch was never replaced

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `dead_gateway_stalls_other_sites`.

**How it showed.** With the origin away, one of a holder's two gateways was killed, and the fetch stood at four fifths.

**Cause.** The planner took a holding site's offer once, and kept it for the whole burst.

**Fix.** Each plan takes the holder's present offer.

**Test.** `test_a_holders_gateway_that_has_gone_leaves_the_plan` in `tests/unit/policy/sites/test_site_feeds.py`.

**Cost.** None.
