# A learner never voted once an election had brought the lead back to a rotten file

**Found by** a model that tested the core.

**How it showed.** A leader with a rotten file gave way for a learner. Its heir froze for 2.5 s, and the election went to the rotten one again. The learner then failed on that file for as long as anyone watched.

**Cause.** A leader gave way [only once until that learner voted](leaders_rot_crashes_every_learner.md), which it could not do under this leader.

**Fix.** It gives way again after 10 s, and then after pauses that double up to five minutes. The voters get the offer in turn, so two rotten ones do not pass the lead between them.

**Test.** The last in `tests/unit/etcd/test_member.py`.

**Cost.** A learner that keeps exiting for a cause of its own makes each voter give up etcd's lead, in the end once in five minutes.

**Scripts.** `lead_returns_to_rotten_leader`
