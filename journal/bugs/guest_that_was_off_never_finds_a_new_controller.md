# A site that only dials out was cut off for good

**Found by.** An independent test of restores, by a model.

**How it showed.** A guest was off while the trusted site's only controller moved to another host. It never found it, and a new invitation under its name was refused.

**Cause.** It knew only the old address. No automatic way exists, since nobody can dial it and it has no origin. The fault was that an operator had no way either, short of removing the site.

**Fix.** A site that is out of reach can be invited again under its name. Only the same cluster can take that invitation up, and it keeps its tenure and its starts. Its `status` says so.

**Test.** `a_site_that_is_out_of_reach_can_be_invited_again_but_no_other_in_its_name` in `tests/support/simulation/fleet_stories.py`.

**Cost.** It takes an operator on both sides.
