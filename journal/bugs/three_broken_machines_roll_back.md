# Broken machines still got a good release rolled back

**Found by** the model that fixed `one_broken_gpu_rolls_back_a_good_release.md`, as limits of that fix.

**How it showed.** In the scheduler's tests, three machines that failed every server, or a deployment's only machine that killed ready servers, halted a good release.

**Cause.** The good release was tried first only if at most two machines had failed, and only until it was ready.

**Fix.** It is tried whenever the deciding server never got ready. If all failures are on one machine and came after that, it must run half as long again as the server that failed, plus 3 s.

**Test.** `test_three_broken_machines_roll_no_release_back`, and the first test in `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Cost.** Every rollback of a release that never gets ready comes one load later. Servers that end after they are ready, on two or more machines, still blame the release at once. So do those of several replicas on one machine that last over 38 s, since only one replica would serve during a long trial.

**Scripts.** None.
