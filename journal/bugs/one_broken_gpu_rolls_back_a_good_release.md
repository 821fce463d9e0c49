# One broken GPU, or two broken machines, got a good release rolled back

**Found by** a model that tested the fixes to deployments.

**How it showed.** The only free GPU, or both idle machines, failed every server, and a good release was rolled back with no trial.

**Cause.** The trial was skipped if an old replica ran on that machine, although it had another GPU, and if two machines had failures.

**Fix.** The trial is of a replica that has yet to start, and is held for two machines too. The pause goes on growing afterwards.

**Test.** `test_no_release_is_rolled_back_when_every_free_gpu_is_broken` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** One broken GPU sets its whole machine aside. Three broken machines still get a release rolled back if it has run nowhere else.

**Scripts.** `one_broken_gpu_rolls_back_a_good_release`
