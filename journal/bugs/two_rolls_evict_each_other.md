# Two rolls evicted each other's copies without end

**Found by** the model that fixed `two_warms_evict_each_other.md`, by reading.

**How it showed.** Two deployments waited to roll on two machines. One had room for either new version, and the other for neither. The first evicted 92 copies and fetched 1.9 GB in 20 s.

**Cause.** A roll's fetch could evict any idle copy, and each roll looked again for as long as one of its machines lacked the version.

**Fix.** It spares the copies that rolls have asked for on that machine. The same case now evicts nothing, and both rolls finish once they may stop a replica.

**Test.** `test_two_rolls_leave_each_others_copies_alone` in `tests/unit/policy/planner/test_kept_copies.py`.

**Cost.** The second roll's replica fetches its version only when it starts.

**Scripts.** None.
