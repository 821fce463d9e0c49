# A test started a server while its only agent was registering

**Found by** a full run of CI, in which `test_a_start_placed_just_before_a_crash_runs_unless_the_machine_died` failed and took two later tests with it. The product was right.

**How it showed.** The start was never placed. With eight copies of the test on eight cores, it was refused with `no_capacity` in 5 of about 300 runs.

**Cause.** The test restarted the agent and waited for `ready`. The new process listens before it registers, so that answer could be about the old one. The start then came between the registration and the first report, when the machine is `silent` and takes no work.

**Fix.** `restart_agent` in `tests/support/clusters/local.py` waits for the new process's welcome, and then for `ready`. Three other test files had all or half of that wait, and now use it too. No limit or assertion changed.

**Tried and dropped.** A loop of starts across twelve restarts of an idle machine never hit the gap. It takes load.

**Test.** The same test, which then passed 400 of 400 runs under the same load.

**Cost.** None.

**Scripts.** None.
