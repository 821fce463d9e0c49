# A repeated publish of an old tag made `retain` purge the newest

**Found by** an independent test of that fix, by a model.

**How it showed.** An old tag was published again in a second site, and its first site was removed. The same followed a repeat of a publish that 0.7.0 had made of a neighbour's tag.

**Cause.** [An earlier fix](rule_purges_the_last_publish_of_a_tag_that_was_looked_up.md) took each cluster's first recorded publish for the fleet's first, and so moved both bounds of the tag's age.

**Fix.** Unless the tag is known to have been only looked up, and to be no member's, a publish moves only the later bound. The tag then displaces none.

**Test.** `a_repeat_in_another_site_does_not_make_a_removed_sites_tag_the_newest` and the story after it, in `tests/support/simulation/purge_stories.py`.

**Cost.** A rule can keep one tag more for each such repeat, until later ones are saved.
