# One site's restore failed a valid token's upload through another

**Found by** an independent test of the fixes to names and tokens, by a model. Script: `restore_suspends_a_valid_pass`.

**How it showed.** A site was restored from a backup that was older than a token, while the other site did not answer for 3 s. That token's running publish ended with 401.

**Cause.** The restored site suspended the token's pass before it had asked the other sites, and only a new pass lifted that.

**Fix.** The origin's note says whether a holder is a named token. A site suspends such a holder only after it has compared its facts with every trusted site that it reaches, and with at least one. It lifts the suspension when the token comes back. An upload can still fail if only sites that are out of its reach have the token, while another answers.

**Test.** The story `a_restore_suspends_no_pass_of_a_token_that_another_site_has` in `tests/support/simulation/fleet_stories.py`.

**Cost.** The pass of a token that every site has lost works until the restored site reaches another, or until the pass expires.
