# A start failed for a kept copy that had just been released

**Found by** a model that checked clients' records against the promises.

**How it showed.** A machine's controller was paused. `warm OLD --copies 0` was acknowledged, and a start that needed that copy's room then failed with `no_disk_space`, although nothing was kept. Release 0.5.0 does it too.

**Cause.** Orders come from the mirror of the controller that an agent talks to, and guidance from the leader, so orders can arrive first. The agent refused the start for good on its old list of kept copies. By reading, a new leader also sent nothing to a machine of which it wanted nothing, so that an earlier leader's list stayed in force.

**Fix.** An agent that keeps copies refuses a start for room only once its guidance names that start's fetch, or after 8 s. A new leader tells every machine that reports kept copies what it wants there, even if that is nothing.

**Tried and dropped.** Doubting the guidance after each reconnection was considered. It would miss the same race on a steady connection.

**Test.** `test_a_start_is_refused_for_a_kept_copy_only_by_advice_that_knows_of_it` in `tests/unit/policy/agent/test_space.py`, and `test_a_new_leader_tells_a_machine_that_it_need_no_longer_keep_a_copy` in `tests/unit/policy/planner/test_kept_copies.py`. The second case was not shown on the real system.

**Cost.** On a machine with kept copies, a refusal for room comes up to 8 s later if no guidance names the version.

**Scripts.** `released_keep_fails_a_start`.
