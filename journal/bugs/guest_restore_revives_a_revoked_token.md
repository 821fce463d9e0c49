# A guest's restore revived a revoked token

**Found by.** An independent test of fleets of sites, by a model.

**How it showed.** A guest was restored from old folders while the trusted site was down. A token that it had revoked then made a new admin token.

**Cause.** A guest's recovery took a failure to reach any trusted site for an empty list, and ended.

**Fix.** A restore onto an empty disk [records that facts may be missing](restore_without_the_origin_starts_retired.md), until a trusted site has answered. Named tokens get 503 meanwhile.

**Test.** `a_restored_guest_takes_no_named_token_until_a_trusted_site_answers` in `tests/support/simulation/fleet_stories.py`.

**Cost.** A restored guest that is cut off takes only the tokens of `tokens.toml`, and starts nothing. If its fleet is gone for good, `site remove` of itself ends the wait.
