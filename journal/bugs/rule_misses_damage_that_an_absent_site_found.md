# A rule purged the last sound tag

**Found by** a reading of the code, by a model.

**How it showed.** A site consented to a rule's request, was cut off from the other sites, and then found the newest tag damaged. The last consent purged the tag before it.

**Cause.** The asker read the absent sites' lists for rules and retirements, but not for findings.

**Fix.** It reads those too, and the rule counts such a tag as unfit until that site is next asked. Recording the damage in the asker's catalog was rejected: its audit could clear that at once, and starts would be refused meanwhile.

**Test.** `a_tag_that_a_site_has_found_damaged_since_its_consent_displaces_none` in `tests/support/simulation/request_stories.py`.
