# A spent head start held up other sites

**Found by** a trace of `sites-burst` with seed 8301.

**How it showed.** An entrance whose head start lasted under 4 s kept its role for 7.7 s, and then waited 20 s in all for the origin to hash its victims.

**Cause.** A fetch counted as stalled only 2 s after its last stripe had stopped. And other sites' custodians were asked only in place of a download, however long the origin's own hashing took.

**Fix.** A fetch says so 1 s after its first stripe is refused room. Once the origin has hashed for half a second while a start waits, other sites are asked as well, and the first answer counts.

**Test.** `test_a_head_start_that_is_spent_says_so_before_the_fetch_counts_as_stalled` in `tests/contract/transfer/test_fetch.py`, and
`test_another_site_may_vouch_while_a_start_waits_for_a_slow_hash` in `tests/unit/agent/test_confirming.py`.
