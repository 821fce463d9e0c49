# What a removed site purged before it had heard of its removal was purged in the whole fleet

**Found by** an independent test of an operator's tools, by a model. Script: `unwitting_removed_site_purges_for_all`.

**How it showed.** A site was removed while it was off. It came back with no link, purged a version by force, and joined again.

**Cause.** It took itself for a member, so it wrote rulings, which spread after the join.

**Fix.** Before a forced ruling, a site with no link to a trusted one reads the lists at the origin, and takes in its removal. If it cannot, it retires only for itself and purges nothing.

**Test.** `a_site_that_has_not_heard_of_its_removal_rules_only_for_itself` in `tests/simulation/test_asking_stories.py`.

**Cost.** In a site that is wholly cut off, a forced `retire` must be repeated afterwards to reach the others. It answered 503 before too.
