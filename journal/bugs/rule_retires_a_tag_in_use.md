# A rule retired a tag that another site had just started

**Found by** an independent test of sites, by a model. Script: `rule_retires_a_tag_in_use`.

**How it showed.** Starts that arrived between a site's consent and the ruling ran on retired tags.

**Cause.** A consent held back deployments, attachments and keeps, but no start.

**Fix.** A consent to a rule also holds back starts and Pods, with `being_retired`. A start that another site has yet to take counts as a use.

**Test.** `test_no_start_comes_between_a_rules_consent_and_its_ruling` in `tests/unit/policy/test_retention.py`.

**Cost.** A start of that one tag is refused for a round trip, or for 15 s if the asking site dies.
