# `warm --keep` stayed short beside cordons, with no notice

**Found by** a model that checked a record of requests against the promises. Script: `keep_short_beside_cordons_is_silent`.

**How it showed.** With two of three machines cordoned, three kept copies became one, and `status` said nothing.

**Cause.** The notice counted room on every machine that was not draining, but only usable machines were given copies.

**Fix.** The notice counts the machines that fetches go to, leaves out those that have declined, and says how many are cordoned, silent or set aside.

**Test.** `test_a_notice_says_that_cordons_keep_a_request_short` in `tests/unit/policy/planner/test_kept_copies.py`.

**Cost.** None.
