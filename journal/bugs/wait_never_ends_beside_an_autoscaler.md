# `--wait` never returned beside an autoscaler that was quicker than the drain period

**Found by** an independent test of the edge, by a model.

**How it showed.** The bridge changed a count every 3 s, and replicas drained for 5 s. `apply --wait` still waited two minutes after the roll had finished.

**Cause.** A deployment is `settled` only while no replica is stopping.

**Fix.** Once the count has changed during the wait, it is enough that the count serves as specified.

**Test.** `test_it_does_not_wait_for_the_drains_that_an_autoscaler_keeps_beginning` in `tests/unit/client/test_waiting_for_a_roll.py`.
