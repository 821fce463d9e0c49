# `tokens --revoke-all` recorded nothing in a site with no token

**Found by** an independent test of the fixes to names and tokens, by a model. Script: `revoke_all_of_none_is_forgotten`.

**How it showed.** A token that another site had made behind a cut worked in the site that had since revoked all.

**Cause.** A revocation is kept on the records of the tokens that it ends, and there was none.

**Fix.** The site then writes a revoked record that no secret matches and that no list shows.

**Test.** `test_revoking_all_also_ends_what_another_site_makes_meanwhile` in `tests/unit/policy/scheduler/test_revocations.py`.

**Cost.** A site of 0.7.0 lists that record as a revoked token called `*`.
