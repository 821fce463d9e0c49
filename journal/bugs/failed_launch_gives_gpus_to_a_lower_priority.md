# One failed launch gave a deployment's GPUs to a lower priority

**Found by.** An independent test of the scheduler, by a model.

**How it showed.** A replica of priority 10 died while it loaded, and one of priority -10 took its GPUs for good.

**Cause.** During the pause after a failure the deployment asks for nothing, so it was not in the queue, and it kept nothing.

**Fix.** It keeps the GPUs through the pause, and its record says so for the next leader.

**Test.** `test_a_lower_priority_does_not_get_them_during_the_pause`.

**Cost.** A deployment that keeps failing leaves its GPUs idle between tries, if only lower priorities want them.
