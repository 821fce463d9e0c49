# Four crashes undid a `rollback`

**Found by** an independent test of the scheduler, by a model.

**How it showed.** After a rollback from v2 to v1 had settled, its three servers and one replacement were killed. All replicas went to v2.

**Cause.** The release that was left stayed the fallback for ten minutes, as after any roll.

**Fix.** The record notes that a `rollback` chose its release, and then keeps no fallback once the roll has finished.

**Test.** `test_neither_a_repeat_nor_later_crashes_undo_a_rollback` in `tests/unit/policy/scheduler/test_release_that_served.py`.

**Cost.** A release that was rolled back to and then crashes keeps being tried. One that fails during the rollback still halts, since the other still serves.

**Scripts.** `crashes_undo_a_rollback`.
