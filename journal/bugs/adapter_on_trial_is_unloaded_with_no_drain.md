# A try on one replica unloaded the old adapter with no drain

**Found by** an independent test of the core, by a model. Script: `adapter_on_trial_is_unloaded_with_no_drain`.

**How it showed.** `on_detach` ran 0.2 s after `attach --replicas 1`, with a drain of 8 s and two other replicas serving the name.

**Cause.** A drain is skipped if no other replica has the name, and only those chosen for the new version were counted.

**Fix.** All serving replicas count.

**Test.** `tests/unit/policy/scheduler/test_kept_adapters.py`.

**Cost.** The try begins one drain period later.
