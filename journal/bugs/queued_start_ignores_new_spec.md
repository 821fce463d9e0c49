# A queued start was placed on a machine that no longer suited it

**Found by** a model that tested the catalog.

**How it showed.** The agent came back with another label, or fewer GPUs, during the fetch. The start was placed there all the same.

**Cause.** The rules were applied only when a start was given its machine.

**Fix.** Just before `placed` is committed, the machine must again pass the rules that no waiting changes, and have the start's GPUs. Otherwise the start moves, or waits with the reason.

**Test.** `test_a_queued_start_is_not_placed_on_a_machine_that_no_longer_suits_it` in `tests/unit/policy/scheduler/test_bounds.py`.

**Cost.** The fetch finishes before the start moves.

**Scripts.** `queued_start_ignores_new_spec`
