# A start failed with `origin_changed` just as its version's only holder returned

**Found by** a model that tested the machines.

**How it showed.** The origin had lost a file, the only holder had no free GPU, and its agent was restarted. Starts on the other machine failed for good within milliseconds of the holder's return.

**Cause.** The fetch gave up while the holder was away. If the holder was back when the rejection arrived, the scheduler did not wait for it, avoided the machine that had answered, and found no other.

**Fix.** When no other machine has room and each lost version has a holder, the machines that answered `origin_changed` may try again. The limit of eight rejections still applies. A start that a Pod has claimed cannot move, and still fails at its first rejection.

**Tried and dropped.** Asking the planner again while the start kept its GPUs. A full machine then had no room for it, so it now gives them back first.

**Test.** `tests/unit/policy/scheduler/test_silent_holders.py`, with an expected failure for a Pod's start.

**Cost.** A start whose holder can never feed it fails after eight attempts instead of one.

**Scripts.** `start_fails_as_its_holder_returns`.
