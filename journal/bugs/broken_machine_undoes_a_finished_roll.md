# A machine that broke after a roll got the good release rolled back

**Found by** a model that tested the fixes to deployments.

**How it showed.** A lone replica's machine failed every server for 15 s, with no room elsewhere. The deployment went back to the release before, for good.

**Cause.** The fix for small deployments counted failures while loading after a roll too, but the trial of the good release was held only during a roll.

**Fix.** The trial is held whenever the deciding failure was of a server that never got ready, and the failures are on one or two machines.

**Test.** `test_a_machine_that_breaks_after_a_roll_does_not_undo_it` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** Such a rollback comes one load later. The simulation now allows the earlier release to start, as that trial's replica only.

**Scripts.** `broken_machine_undoes_a_finished_roll`
