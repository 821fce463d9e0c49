# A restart doubled a canary

**Found by** a model that checked why the judge of rolls left restarted replicas out of a canary's count.

**How it showed.** During `scale --restart`, a canary of 2 served on all 4 replicas, against promise 5.5.

**Cause.** A marked replica counted as one of an old release, so its replacement started beside it.

**Fix.** It keeps its place in the canary until a replica of the last good release has relieved it. Its replacement starts after that.

**Test.** `test_a_canary_serves_on_no_more_replicas_during_it`, and the judge of rolls, which counts such replicas again.

**Cost.** One more start for each of the canary's replicas. They are not restarted while the last good release cannot start.
