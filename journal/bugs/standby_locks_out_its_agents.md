# A standby cluster locked out the agents that had enrolled in it

**Found by** a model that tested the operator's tools, as a lead. Another showed it on a real cluster.

**How it showed.** A standby was founded, and the first cluster was then restored in place, and later lost. An agent enrolled in the standby, which restored the lost cluster's backup. The agent exited with `name_in_use`.

**Cause.** Two rules took every generation of the lost cluster to be below the new cluster's. A machine's record outranked the agent by its generation, and `keys_since` let the keys of the lost cluster's later generations count as the standby's.

**Fix.** A lost cluster's machines are restored without their generation. `keys_since` is the time of the takeover, and above every generation in the lost cluster's list. The standby's own keys are dated to it.

**Tried and dropped.** Nothing.

**Test.** `tests/catalog/test_standby.py`, and `test_a_standby_takes_over_from_generations_that_began_after_its_own` in `tests/api/test_taking_over.py`.

**Cost.** None.

**Scripts.** None.
