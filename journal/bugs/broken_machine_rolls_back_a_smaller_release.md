# One broken machine rolled back a release that needs fewer GPUs, with no trial

**Found by** a model that tested the product as a user.

**How it showed.** The old release needs two GPUs and the new one needs one. At the third failure another new replica still held a GPU of the broken machine, so the old release could not be tried there.

**Cause.** A trial with no room waited only for replicas that were stopping, and otherwise blamed the release.

**Fix.** It stops the deployment's own replicas that are still starting on that machine, and waits for those that are ready, which the good release is replacing.

**Test.** `test_a_smaller_releases_own_replicas_make_room_for_the_trial` in `tests/policy/scheduler/test_taking_the_blame.py`.

**Cost.** None beyond the trial. If another deployment holds the GPU, the release still takes the blame, since a bad one must be rolled back on a full fleet too.

**Scripts.** `broken_machine_rolls_back_a_smaller_release`.
