# etcd's lead was offered to a paused member again and again

**Found by** a model that read [the fix for a leader's rotten file](leaders_rot_crashes_every_learner.md).

**How it showed.** Of five controllers, one had a learner that kept failing and another had a paused etcd. The leader offered its lead to the paused one four times in a row. etcd takes no writes during an offer. The harm in that run was small: the longest gap between writes was 1.9 s, against 1.6 s after the fix, when one offer sufficed. A leader that is being replaced chose in the same way.

**Cause.** The leader took the first replica that called itself a voter. A supervisor says so for 30 s after its etcd has stopped answering.

**Fix.** `next_leader` in `roster.py` ranks the voters by the offers that they have had in vain, then by whether their member answers and knows a leader, then by their lag.

**Tried and dropped.** Going by lag alone, on paper. After one lapsed offer every replica lags, since their writes were dropped too.

**Test.** The last in `tests/unit/etcd/test_member.py`. The model of rejoining now has handovers and paused members too, in `test_the_lead_can_be_handed_over_beside_two_paused_members`.

**Cost.** None. A member that was paused under a second ago can still get one offer.

**Scripts.** `lead_goes_to_a_paused_etcd`
