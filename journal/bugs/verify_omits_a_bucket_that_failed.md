# `verify` did not mention a bucket that failed, if it found damage elsewhere

**Found by** a model that tested the fixes to the agent and the origin, by reading.

**How it showed.** A plain `verify` named the damaged version and exited 1. It did not say that another version could not be checked, so that one seemed sound.

**Cause.** The fix that lets `verify` go on past a failing bucket dropped the failure whenever it had damage to report. It was never released.

**Fix.** The audit returns both, and the origin's row gives both.

**Test.** `test_verify_checks_the_other_versions_and_does_not_pass` in `tests/unit/origin/test_other_buckets.py`. It was not shown on a real cluster.

**Cost.** None.

**Scripts.** None.
