# A start of `anywhere` read as `running` after its stop was acknowledged

**Found by** an independent test of the known issues, by a model. Script: `anywhere_read_goes_back`.

**How it showed.** A stop at the site that ran the start answered `stopping`, and a later read at the site that had been asked showed `running`, in 20 of 20 tries.

**Cause.** That site answered from its own record, which follows a round trip later.

**Fix.** A read of a live start elsewhere asks that site, and commits any later state before it answers. If the site is silent, the start says so. The other way round, a stop's reply waits until a site that answers has taken it, and no question about starts is forwarded past a stop that is still owed.

**Test.** `no_read_goes_back_on_what_the_other_site_has_shown` in `tests/simulation/test_asking_stories.py`.

**Cost.** A read or a stop of a live start elsewhere takes a round trip, and up to 1.5 s until a silent site has been noticed.
