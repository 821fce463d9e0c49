# A site that had missed a purge kept its files at the origin

**Found by** the simulation of retention.

**How it showed.** The simulation of retention failed on seed 1. A site had consented, missed the news of the purge, and came back just in time to be asked which files it shared. The purge freed nothing, and counted as done.

**Cause.** That site still had the version as its own, so it named all its files. No release had this.

**Fix.** A site that has consented and has not heard the outcome counts as away, so its claims at the origin answer for it.

**Test.** `test_a_rule_takes_all_that_it_should_and_no_more_through_every_fault` in `tests/simulation/test_retention.py`.
