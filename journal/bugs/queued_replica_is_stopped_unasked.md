# A queued replica was `stopped` with no request and no reason

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Its only machine was cut off during the fetch.

**Cause.** A deployment stopped each replica that had nowhere to go.

**Fix.** It ends as `failed`, with its reason. That is not held against the release.

**Test.** `tests/unit/policy/scheduler/test_blame.py`.

**Cost.** Such replicas now count among the failed starts in the metrics.
