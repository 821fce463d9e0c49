# A record on which the scheduler fails stopped each leader in turn

**Found by** a reading of the code, by a model.

**How it showed.** No such record is known, so the test injects the fault.

**Cause.** An exception ended the term, and the next leader began the same step.

**Fix.** The work on each deployment, machine, group, queued start and preemption is done under its name. After a second failure a controller passes the record over for ten minutes, and says so among its notices. A deployment also shows it as its reason. A failure still ends the term, because going on would commit half a decision.

**Test.** `tests/unit/policy/scheduler/test_defects.py`.

**Cost.** Each controller learns this for itself, at up to two terms each. Failures in the work on attachments, custody and guidance, or in taking a record in, are not yet traced to a record.
