# `scale --wait` failed at once on failures that were long over

**Found by** a model that tested deployments.

**How it showed.** Servers could not start. The operator scaled to 0, mended the fault and ran `scale --replicas 2 --wait`, which exited 1 at once. Both replicas served 3 s later. A wait that changed nothing failed likewise on an old crash loop.

**Cause.** The client failed on `keeps_failing` at its first look, although that reason lasts until the count serves. It compared a crash loop with the time of the last change, which may be old.

**Fix.** The client notes the newest failed replica at its first poll. Either reason fails the wait only once a later one has failed.

**Test.** `tests/unit/client/test_waiting_for_a_roll.py`.

**Cost.** One more read for each wait. A deployment that goes on failing fails the wait only at its next failure.

**Scripts.** `wait_fails_on_past_failures`, with and without `--loop`.
