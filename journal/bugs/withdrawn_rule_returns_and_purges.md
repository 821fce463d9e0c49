# A withdrawn rule came back and purged

**Found by** an independent test of the known issues, by a model. Script: `withdrawn_rule_returns_and_purges`.

**How it showed.** `retain --off` was acknowledged while the site that had set the rule was down. Its clock had been ahead, so its rule won later.

**Cause.** The setting with the larger time won. The same held for quotas.

**Fix.** A setting lists the settings that its writer had seen, and replaces only those. The writer first asks the other sites, and reads the origin's list of each that is away. Two settings that still know nothing of each other become the safer one: the rule that keeps more, and the lower quota.

**Test.** `tests/unit/records/test_ordering.py`, and the step `settings_apart` of `python -m tests.simulation --upheavals`.

**Cost.** A setting takes one more round trip. It no longer waits 4 s when a site is away.
