# A change of an adapter waited for a replica that was loading

**Found by** an independent test of the scheduler's latest fixes, by a model. Script: `adapter_change_waits_for_a_loading_replica`.

**How it showed.** With `--replicas 1`, the change stood still with no reason for as long as another replica was `placed`.

**Cause.** [An earlier fix](crashing_adapter_on_trial_takes_every_holder.md) gave every try to a replica without the old version, even one that was starting.

**Fix.** Only a serving replica is preferred.

**Test.** `tests/unit/policy/scheduler/test_kept_adapters.py`.

**Cost.** None.
