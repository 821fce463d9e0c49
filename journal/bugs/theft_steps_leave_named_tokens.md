# The steps after a theft left a named admin token working

**Found by** an independent test of earlier leads, by a model. Script: `theft_steps_leave_named_tokens`.

**How it showed.** Every token of a stolen folder was rotated, and the authorities were replaced. A named token that the stolen admin token had made still worked.

**Cause.** No step ended named tokens, invitations or sites. Revoking tokens one by one would also have raced with a thief who makes more.

**Fix.** `weightline tokens --revoke-all` ends them all in one commit, with those that other sites make before they hear of it, and voids the invitations. The runbook ends with it, once the stolen keys can no longer write to the catalog. [The decision](../revocations-that-last.md) says why it is not automatic.

**Test.** `test_revoking_all_also_ends_what_another_site_makes_meanwhile` in `tests/unit/policy/scheduler/test_revocations.py`. `test_replacing_the_authorities` follows the runbook's new steps. The script passed on the mere word "revoke", so it was run in a form that types the runbook's own commands.

**Cost.** After a theft, every program needs a new token.
