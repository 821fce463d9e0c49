# Reloads that came faster than a drain reached no replica

**Found by.** An independent test of the known issues, by a model.

**How it showed.** During eight releases the endpoints served only the first, and were short of the count nearly all the time.

**Cause.** Each release called off the turns of the last, and with them their drains.

**Fix.** A replica keeps its turn and its drain's progress while it fetches the newer release, for up to 10 s. Letting it finish with the superseded one was rejected on paper, since that may be the bad one.

**Test.** `test_releases_that_come_faster_than_a_drain_reach_some_replica`.

**Cost.** None. Releases that come faster than a machine can fetch them still reach nobody, but take no replica out.
