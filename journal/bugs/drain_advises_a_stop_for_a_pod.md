# A drain advised `weightline stop` for a Pod

**Found by** an independent test of Pods, by a model.

**How it showed.** The advice could not work, since only a Pod's end stops its start.

**Cause.** It was the advice for a `pin`.

**Fix.** It names the Pod to delete.

**Test.** `test_it_names_a_pod_which_no_stop_can_end` in `tests/unit/cli/test_drain_names_pins.py`.

**Cost.** None.
