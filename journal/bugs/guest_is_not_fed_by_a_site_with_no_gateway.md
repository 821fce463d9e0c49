# A guest could not get a version that only a site with no gateway still had

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `guest_is_not_fed_by_a_site_with_no_gateway`.

**How it showed.** After the origin had lost the file, the start neither ran nor failed.

**Cause.** The guest was to ask for that holder by name, but is not told who holds what.

**Fix.** A gateway that has failed at the origin says so when it next asks its controller, which then has a holding site call it.

**Test.** `test_a_site_with_no_gateway_feeds_a_guest` in `tests/system/sites/test_guests_and_the_origin.py`.

**Cost.** None.
