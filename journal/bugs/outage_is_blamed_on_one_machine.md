# After an outage of the origin, `status` told the operator to check a sound machine's credentials

**Found by** a model that had a bucket fail every request for seven seconds.

**How it showed.** Once the version had spread, `status` said that m0 could not read the origin although other machines could.

**Cause.** Any other holder counted as proof, even one that had failed too, or that got its copy later or from m0 itself.

**Fix.** A machine is named only if it is still waiting when another, whose fetch met no such trouble, reads the same version from the origin.

**It came back** in a full run of the tests of 0.9.0, where the notice stayed for the whole 90 s of the console's test. A fetch that began in the outage's last seconds looked like one that was never refused. The waiting machine then got its copy from that peer, never asked the origin again, and was blamed for ten minutes.

**Second fix.** No order of the two fetches' reports can tell an outage from a firewall, so the machine now finds out. After a refusal it asks for one byte every few seconds, and reports whether that still fails. It is named only if it still fails 12 s after the other's success. Its first success also ends the ten minutes for which uncached versions avoided it. An agent of 0.9.0 does not report this, and is never named.

**Tests.** `test_a_machine_learns_with_no_fetch_that_the_origin_answers_it_again` in `tests/contract/transfer/test_origin_source.py`, and `test_nor_if_another_fetch_began_as_the_outage_ended` and `test_an_outage_is_blamed_on_no_machine_whichever_fetch_ends_first` in `tests/unit/policy/planner/test_relief.py`.
