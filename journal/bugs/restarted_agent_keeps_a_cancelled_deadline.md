# A restarted agent stopped its servers for a drain that was called off

**Found by.** A model that read the code, and then showed it on real processes.

**How it showed.** The agent was down from before an `uncordon` until after the old deadline. It came back and stopped a healthy replica.

**Cause.** It acted on the saved deadline before its first orders.

**Fix.** After a restart or a pause it first waits for orders: for 10 s if the deadline has passed, and otherwise for at most half of the time left, so that it is still kept.

**Test.** `test_an_agent_that_was_away_at_the_deadline_first_hears_whether_it_still_holds`, and `test_a_saved_deadline_holds_if_no_controller_answers`.

**Cost.** If no controller answers, such an agent's servers get less time between SIGTERM and SIGKILL.
