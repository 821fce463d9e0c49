# The scrub never reached some copies

**Found by** a model that tested the agent. Scripts: `scrub_sticks_on_a_busy_copy`, `scrub_starts_over_at_each_restart`.

**How it showed.** Beside a copy that was started all the time, or with a restart in each period, some copies were never read.

**Cause.** A scrub that gave way began again with the same copy, and the times of the reads lived only in memory.

**Fix.** `policy/agent/scrub.py` lets a scrub give way once, and then runs it beside the starts. The time of a copy's last read is the time stamp of its manifest's record, and a copy that is a period overdue is read at once.

**Test.** The two tests of the scrub in `tests/unit/policy/agent/test_background_reads.py`.

**Cost.** After the upgrade, every copy that was fetched over a period ago is read once, at the scrub's 200 MB/s.
