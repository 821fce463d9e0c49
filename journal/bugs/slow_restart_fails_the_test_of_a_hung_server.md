# A slow restart failed the test of a hung server

**Found by** a run of the suite under load, whose output was lost.

**How it showed.** `test_a_restart_of_its_agent_does_not_put_a_hung_server_back_in_traffic` failed once.

**Cause.** Probably the test. It expects the same replica back, but a replica whose machine is silent for 15 s is replaced, as the manual says. With a pause of 18 s before the restart, its last check failed.
A pause of 3 s did no harm, and nor did an agent that was frozen before it could notice the hang. The hung server was never offered in any of these.

**Fix.** The test cordons the machines, so that no replacement can start. Its checks and limits are the same.

**Test.** The test itself, which now passes with the pause of 18 s too.

**Cost.** None.
