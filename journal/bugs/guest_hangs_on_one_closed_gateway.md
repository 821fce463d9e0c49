# One closed gateway stalled a guest's fetch

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `guest_hangs_on_one_closed_gateway`.

**How it showed.** The port of one of three gateways refused connections, and the fetch stood at five sixths.

**Cause.** Each stripe knew one gateway of each site.

**Fix.** Its last resorts include two more gateways of the site that feeds it, in a trusted site too.

**Test.** `test_each_stripe_of_a_guest_can_turn_to_other_gateways_of_the_site_that_feeds_it` in `tests/unit/policy/sites/test_site_feeds.py`.

**Cost.** Plans that cross sites are a little larger.
