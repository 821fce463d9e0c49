# After an outage of the origin, `status` told the operator to check a sound machine's credentials

**Found by** a model that had a bucket fail every request for seven seconds.

**How it showed.** Once the version had spread, `status` said that m0 could not read the origin although other machines could.

**Cause.** Any other holder counted as proof, even one that had failed too, or that got its copy later or from m0 itself.

**Fix.** A machine is named only if it is still waiting when another, whose fetch met no such trouble, reads the same version from the origin.

**What remains.** A fetch that begins in an outage's last seconds looks the same as one that was never refused.

**Test.** `test_an_outage_is_blamed_on_no_machine_whichever_fetch_ends_first` in `tests/unit/policy/planner/test_relief.py`.
