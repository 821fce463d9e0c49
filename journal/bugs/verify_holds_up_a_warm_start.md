# A warm start waited for the whole of a `verify` of its copy

**Found by** a model that tried to break the agent's fixes. Script: `verify_holds_up_a_warm_start`. Release 0.5.0 has it.

**How it showed.** A start on a resident copy took 35 to 74 s instead of 0.15 s, if `verify` had begun to read that copy.

**Cause.** A start's check did not begin while another read of the same copy was under way. A holder's read for another machine did the same.

**Fix.** A read that was asked for always runs beside the checks of starts.

**Test.** `test_a_start_does_not_wait_for_it` in `tests/unit/policy/agent/test_asked_reads.py`.

**Cost.** A start on a copy that is not resident shares the disk with that read.
