# Clocks ordered the tokens, rules and quotas that 0.7.0 had made

**Found by** a model that read the code. It was a known issue of 0.8.0.

**How it showed.** A token that a fast clock had made outlasted a revocation in a site that lacked it, and no time let `--revoke-all` end it there. A rule or quota with a time in the future undid a later withdrawal or cut.

**Fix.** A token of 0.7.0 has seen no revocation, so any in its fleet ends it. A setting of 0.7.0 has seen no other, so it never replaces one: the two become one that keeps what either would, or has the lower quota.
Nothing that is revoked or set from now on can therefore lose to a clock.

**Considered.** Stamping those records once, and deleting every comparison of time. A stamp can only record what the clocks had decided already. Unstamped copies go on arriving afterwards, from backups, from replaced controllers' lists and from sites of 0.8.0,
and they need a rule too. With no comparison, that rule would end every token that was ever rotated and lower every quota that was ever raised.

**What remains.** Two comparisons, which concern only what 0.7.0 did later than the other side. Its revocation ends the tokens with an earlier time. Its setting gives way to one of a later release with a later time, as any has that knew it.
Which came first was never recorded, so it is stated as a limit.

**Test.** `test_it_ends_a_token_of_0_7_0_whatever_its_time`, and two in `tests/unit/records/test_ordering.py`.

**Cost.** A token ends if 0.7.0 made it after 0.8.0 had revoked its name. A restore that meets two settings of 0.7.0 takes the safer, and not the later.
