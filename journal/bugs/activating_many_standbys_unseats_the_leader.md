# Activating thousands of standbys unseated the leader

**Found by** an independent test of the limits, by a model.

**How it showed.** Scaling from 0 to 5,000 through standbys stalled the leader for a second.

**Cause.** Activations and stand-downs had no bound, and a step counted only the starts that it had added.

**Fix.** A pass changes at most 500 members and launches at most 100. A step takes no further deployment after 1,000 writes of any kind.

**Test.** `tests/unit/policy/scheduler/test_standbys.py`.
