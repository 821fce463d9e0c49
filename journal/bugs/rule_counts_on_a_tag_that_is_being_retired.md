# A rule purged the older tag while the newest was being retired

**Found by** a reading of the code, by a model.

**How it showed.** An operator's retirement of the newest tag and a rule's request for the one before it waited for the same site. Both were carried, so no tag was left to start.

**Cause.** The rule counted a tag as fit until its retirement was ruled, although the sites that had consented refused to start it.

**Fix.** A tag with an operator's standing consent is unfit, also if only an absent site's list at the origin has that consent.

**Test.** `a_tag_that_is_being_retired_displaces_none` and `a_tag_that_an_absent_site_is_retiring_displaces_none` in `tests/support/simulation/request_stories.py`.
