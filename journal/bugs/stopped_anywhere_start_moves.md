# A start of `anywhere` changed its machine after it was `stopping`

**Found by** an independent test of the known issues, by a model. Script: `stopped_anywhere_start_moves`.

**How it showed.** A queued start was stopped while its site was cut off. Its machine died, and it ended on another, at attempt 2.

**Cause.** The site that was asked showed `stopping` at once, and went on copying the other site's machine.

**Fix.** That site's record keeps the machine, attempt and GPUs that it had at the stop.

**Test.** `test_a_start_that_is_stopping_keeps_its_machine` in `tests/unit/policy/sites/test_splitting.py`.

**Cost.** Where the start went meanwhile is shown only by the site that ran it.
