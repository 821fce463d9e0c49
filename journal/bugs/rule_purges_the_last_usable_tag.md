# A rule purged a name's last usable tag

**Found by** an independent test of consents, by a model.

**How it showed.** A site consented to the old tag, was cut off, and retired the new one. When the last site returned, the rule purged the old tag.

**Cause.** Before its decision the asker read the absent sites' lists at the origin, but took only the rule from them. No release had this.

**Fix.** It takes the rulings on that name's tags too, and the rule looks again if any is new. A tag that the absent site has found damaged is not yet taken into account.

**Test.** The story `a_tag_that_a_site_has_retired_since_its_consent_displaces_none` in `tests/support/simulation/absence_stories.py`.
