# A halted canary got every replica once its retired good release had stopped

**Found by** an independent test of the core, by a model.

**How it showed.** A canary of one had halted. The good version was retired by force and stopped, and all three replicas came to serve the canary.

**Cause.** Ending such a halt dropped the good release, without which the plan ignores the canary.

**Fix.** A canary keeps its good release, and the deployment says that this is retired.

**Test.** `test_a_halted_canary_stays_one_when_its_good_release_is_retired_and_stopped` in `tests/unit/policy/scheduler/test_release_that_served.py`.

**Cost.** None.

**Scripts.** `halted_canary_goes_to_all_replicas`.
