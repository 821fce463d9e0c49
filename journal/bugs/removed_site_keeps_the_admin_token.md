# A removed site's own token was still admin of the site that removed it

**Found by** an independent test of the operator's tools, by a model. Script: `removed_site_keeps_the_admin_token`.

**How it showed.** After `site remove`, and new read and write tokens at the origin, ohio's `cluster.json` retired and purged a version in paris.

**Cause.** `init --same-origin-as` copied the lender's admin, start, read and metrics tokens, since a publisher needs a token that the origin knows.

**Fix.** The new site has tokens of its own. Its admin token publishes with a pass, as a named token does. [The decision](../passes-without-a-record.md) has the options.

**Test.** `test_a_site_shares_no_clients_token_with_the_one_whose_origin_it_uses` in `tests/system/origin/test_pass_holders.py`.

**Cost.** The origin hashes that site's uploads, as it does for any pass. A site that 0.7.0 made keeps the shared tokens until they are rotated.
