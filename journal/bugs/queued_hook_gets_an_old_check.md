# A hook that waited for its turn ran on an old check

**Found by** an independent test of copies, by a model. Script: `queued_hook_gets_an_old_check`.

**How it showed.** One adapter's hook took 20 s. A second adapter was damaged meanwhile, and its hook then loaded the wrong bytes.

**Cause.** The agent asked for each hook as soon as its copy was checked, and the keeper runs one at a time. So a check was as old as the queue was long.

**Fix.** Loads wait in the agent. A hook is asked for only while the keeper has no other mount or hook to do, and only the next in line is checked. A detached copy that the server still has open holds nothing up.

**Test.** `test_a_copy_that_is_damaged_while_another_hook_runs_is_not_loaded` in `tests/unit/policy/agent/test_loads.py`. The fake machine now refuses any hook that would have to wait in the keeper.

**Cost.** One check lies between each two hooks, and the next hook waits while no agent runs.
