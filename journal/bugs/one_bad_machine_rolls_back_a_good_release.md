# One broken machine got a good release rolled back

**Found by** a model that tested deployments.

**How it showed.** Every server exited on one idle machine. A good release failed there three times and was rolled back, although it ran on another machine.

**Cause.** The count of failures did not say where they had happened.

**Fix.** The deployment's record keeps its failures by machine. While the release runs or loads on a machine where it has not failed, failures on one or two machines, or on machines that are set aside, do not count, and the worst of the others counts once. A machine with two failures is tried last, so that evidence from another comes. If no other has room, the good release is started on that machine (`deployments/trial.py`): its success halts the roll, and its failure sets the machine aside. Nor does `scale --wait` fail while the release is still starting on another machine. `status` now names machines that are set aside.

**Test.** `test_one_broken_machine_rolls_no_release_back` and `test_the_good_release_shows_whether_the_only_free_machine_is_broken` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** Two new optional fields. With one free machine, a rollback comes one load of the good release later. A bad release that fails on two machines while it loads on a third is rolled back only when that one fails too.

**Scripts.** `one_bad_machine_rolls_back_a_good_release`
