# Machines that came back drew starts away from healthy ones

**Found by** an independent test on 2,000 real agents, by a model.

**How it showed.** After 400 machines lost power in a burst, starts moved up to eight times among rebooted machines, each said to be "already fetching it" with "about 0.3 s" left. The last took 2.46 floors. A restart of 80 real agents showed the same.

**Cause.** The planner's estimate of a fetch was a time of day, which went on approaching while the machine was away. An agent's check of its leftovers also has the phase of the final write-back, and was taken for it. Chunks that passed the check then counted as a rate of several links.

**Fix.** An estimate stands still while its machine is silent, and begins anew with each agent process. A check counts as the write-back only after the fetch has been seen to advance. No estimate assumes more than the usual rate or the measured one.

**Test.** `tests/unit/policy/planner/test_returning_machines.py`.
