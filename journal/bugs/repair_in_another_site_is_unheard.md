# A site called a version damaged for hours after another site had repaired it

**Found by** the independent record of clients' calls, by a model. Release 0.8.0 does the same.

**How it showed.** One site found rot at the origin, and the version was published again in another. The first went on showing `origin_broken`, and kept three copies.

**Cause.** Only an examination clears the flag, and a save tells no site that has not reported the damage to it. That left the leader's round of all cached versions, at half a second a file.

**Fix.** The damaged versions have a round of their own, at the same pace.

**Test.** `test_another_sites_repair_is_found_while_the_round_is_busy_with_other_versions` in `tests/contract/origin/test_audit.py`.

**Cost.** While any version is damaged, a site makes up to four more small requests a second.
