# A machine's drain did not keep to `min_ready_s`

**Found by** an independent test of the scheduler, by a model.

**How it showed.** With `min_ready_s` at 20, the old replica was stopped after 3 s.

**Cause.** The limit applied only while the release changed. A test asserted that, against the manual.

**Fix.** It also applies while any replica is on a draining machine.

**Test.** `tests/unit/policy/scheduler/test_whole_drains.py`.

**Cost.** Such a drain takes that much longer. A deadline still comes first.
