# A clone that had been named took over while the original restarted

**Found by** a model that reproduced what the journal admitted.

**How it showed.** The original had no servers, and its agent was down for 8 s. The clone got the name, and `status` then called the original the clone.

**Cause.** Another host was refused only while the original was heard or had placed starts.

**Fix.** A host that is on record as the machine's rival stays refused until the machine is dead.

**Test.** `test_a_known_clone_stays_out_while_an_idle_original_restarts` in `tests/unit/policy/scheduler/test_bounds.py`.

**Cost.** If the original is really gone, its copy waits for `dead_after_s` or `declare-dead`.

**Scripts.** `known_clone_takes_idle_machines_name`
