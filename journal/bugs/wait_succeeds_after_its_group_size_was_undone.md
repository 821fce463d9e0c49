# A wait succeeded after its group size was undone

**Found by** an independent test of the clients, by a model.

**How it showed.** `scale --machines 2 --wait` exited 0 after a rollback.

**Cause.** The comparison of releases lacked `machines` and `same`.

**Fix.** It has both. A wait for an attachment likewise compares `replicas`.

**Test.** `tests/unit/client/test_waiting_for_a_roll.py`.

**Cost.** None.
