# A second rollback went two releases back

**Found by** an independent test of recorded calls, by a model.

**How it showed.** A roll from v2 to v3 was rolled back in the middle. A second `rollback` then set v1.

**Cause.** Only a release that had served alone could be the target.

**Fix.** The history records that a rollback interrupted the roll, and the next one goes there. It still does not count as having served, so no halt falls back to it.

**Test.** `tests/unit/policy/scheduler/test_releases.py`, and the judge of `tests/support/simulation/rollouts.py`.
