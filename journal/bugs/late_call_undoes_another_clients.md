# A call that one process had given up could undo another's

**Found by.** The model that fixed `timed_out_scale_undoes_later_one.md`, as a limit of that fix.

**How it showed.** A `scale` or `drain` timed out while a proxy held it. The command was run again with other values and acknowledged, and then the first one landed.

**Cause.** Only the process that had given the call up knew its key, and could use it up.

**Fix.** The key of a change holds the span in which its caller waits (`records/keys.py`). The leader refuses a key that first reaches it outside
that span, and records the refusal. No client's clock is trusted: the refusal tells the leader's time, and since it is final, a client that is still
there corrects its clock and tries again under a new key.

**Considered.** Making each change conditional on a read just before it. That doubles the calls, and only deployments have an `etag`.

**Test.** `tests/system/api/test_late_calls.py`. Writing it overwrote an older test of that name by mistake, which a tester noticed. That one is back, unchanged, as `test_late_reads.py`.

**Cost.** A client whose clock is off makes one more call, once. A 0.5.0 leader or client behaves as before. The call of a process that is killed can land until its time limit.
A clock that is ahead lets a call land that much later: by up to a second, or by more in a process's first change, if a proxy holds it for just that long.

**Scripts.** None.
