# A start failed while the only holder listed its disk

**Found by** a model that tested [the fix for a silent holder](start_fails_while_the_holder_restarts.md).

**How it showed.** The holder came back, and took 30 s to list its disk. A start that had rightly waited for it then failed with `origin_changed`.

**Cause.** The wait ended as soon as the holder was heard, although it could feed no peer yet.

**Fix.** It lasts until the holder has reported what it has.

**Tried and dropped.** Nothing else was tried.

**Test.** The last test of `tests/unit/policy/scheduler/test_silent_holders.py`.

**Cost.** If that disk hangs, the start fails after `stall_timeout_s`.

**Scripts.** `start_fails_while_the_holder_lists_its_disk`.
