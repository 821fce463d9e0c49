# A guest under a removed site's name let a purge take an absent site's version

**Found by** an independent test of sites, by a model.

**How it showed.** An absent site used a version on another's marker. That one was removed, a guest took its name, and an unforced purge succeeded.

**Cause.** The guest's record replaced the only sign that the loan was lost.

**Fix.** The usage markers are gone. A request [stands until each site has consented](../standing-consents.md).

**Test.** `a_guest_under_a_removed_name_changes_nothing` in `tests/support/simulation/absence_stories.py`.
