# The events of a start of `anywhere` skipped `placed`

**Found by** an independent test of the known issues, by a model. Script: `anywhere_events_skip_a_state`.

**How it showed.** For all of eight starts, the running site's stream had `placed` and the asked site's did not.

**Cause.** Only the latest view of a start was committed.

**Fix.** The record takes one state a commit. The view's own times say which states lay between, so this holds after a cut and with sites of 0.7.0 too. A `running` that is already past has a reason, so no router uses it.

**Test.** `test_each_state_that_a_start_has_been_through_gets_a_commit` in `tests/unit/policy/sites/test_splitting.py`.

**Cost.** One more commit for most starts elsewhere. A reason that came and went within a round trip is still not repeated.
