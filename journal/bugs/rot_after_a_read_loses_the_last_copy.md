# Rot at the origin within ten minutes of a read lost a last copy

**Found by** an earlier review. It was a known issue of 0.8.0.

**How it showed.** A machine read its next victim at the origin ahead of need. A byte there then flipped, and the copy was evicted after a look.

**Cause.** A read counted for up to ten minutes, so that starts need not wait for one.

**Fix.** No evidence is kept for a later eviction. [A reserve](../reserve.md) keeps starts from waiting. Rot just after an eviction has the same result as before, which only a mirror prevents.

**Test.** `tests/contract/origin/test_old_evidence.py` and `tests/unit/policy/test_reserve.py`.

**Cost.** See that entry.
