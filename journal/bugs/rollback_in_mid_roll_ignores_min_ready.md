# A rollback in the middle of a roll ignored `min_ready_s`

**Found by** an independent test of recorded calls, by a model.

**How it showed.** With `min_ready_s` at 8, serving replicas were stopped 3 s after their replacements were ready.

**Cause.** A roll to the last good release had the limit only in two listed cases.

**Fix.** The limit applies whenever a replica is to be replaced. Only a halted release's servers do not wait for it.

**Test.** `tests/unit/policy/scheduler/test_releases.py`, and the judge of `tests/support/simulation/rollouts.py`.
