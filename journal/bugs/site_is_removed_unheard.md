# `site remove` lost what only that site knew

**Found by** reading the code, by a model.

**How it showed.** A site that was cut off retired a version, and was removed while the origin was away. The version then started everywhere. The same happened, with the origin there, if the site removed itself.

**Cause.** A failure to read the site's list counted as an empty list, and a site that left told nobody.

**Fix.** The removal is refused, unless forced, until the site's list has been read or the site itself has answered. A site that leaves first has another trusted site compare with it.

**Test.** `no_site_is_removed_unheard_but_by_force` and `a_site_that_leaves_hands_over_what_only_it_knew` in `tests/support/simulation/asking_stories.py`.

**Cost.** A site whose join never finished has no list, so its removal needs `--force`. So does leaving a fleet whose other sites all run 0.8.0. What a site acknowledges while its removal is under way counts as done after it.
