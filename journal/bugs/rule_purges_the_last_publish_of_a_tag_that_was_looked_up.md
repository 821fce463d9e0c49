# `retain` purged a neighbour's tag that had been looked up first and published last

**Found by** an independent test of restores, by a model, which tried the first fix.

**How it showed.** It took a neighbour with a member's site name, a look under 0.7.0, or a restore of a backup that had only the look.

**Cause.** A publish placed the tag only if its claim named no member and this release had imported it. A restore applied the lasting place only to versions that it read for other facts.

**Fix.** A cluster's first publish of any other cluster's claim places the tag, and the recovery repeats that like any other lasting fact.

**Test.** `a_publish_places_a_tag_that_was_looked_up_before` and the two stories after it, in `tests/support/simulation/purge_stories.py`.

**Cost.** A tag that is published again in a second site displaces none, but stays until later ones are saved. That publish waits a moment for the origin's list.
