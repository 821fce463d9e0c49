# On SeaweedFS every site took the origin for rolled back

**Found by** an independent test of real stores, by a model.

**How it showed.** Idle sites began a round of markers every few seconds, and an absent site blocked every retirement.

**Cause.** A listing that began just before a folder whose name had one character missed the folder, and with it the pulses.

**Fix.** The pulses are gone, with the markers. The script demands that the call succeed while the site is still away, which [would not be safe](../standing-consents.md). It now succeeds by itself once that site has been heard.

**Test.** `a_retirement_stands_and_acts_wherever_it_is_heard` and `a_site_that_is_cut_off_uses_what_it_knows_and_writes_to_no_store` in `tests/support/simulation/absence_stories.py`.
