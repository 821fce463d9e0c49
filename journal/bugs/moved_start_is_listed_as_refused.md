# A running start of `anywhere` was listed as refused too

**Found by** an independent test of sites, by a model. Script: `moved_start_is_listed_as_refused`.

**How it showed.** One site refused two replicas, which ran in another. `--site all` had each id twice.

**Cause.** The record that keeps a late copy of a share from beginning was an ordinary refused start.

**Fix.** That record is marked as given back, and no list, read, event or count of its site shows it. The site that was asked shows and counts a refusal that is final.

**Test.** `a_site_never_shows_what_it_gave_back` in `tests/simulation/test_asking_stories.py`.

**Cost.** None.
