# `tracker.wait` raised the error of an outage that had ended

**Found by.** A model that followed leads.

**How it showed.** Just after a long outage, a wait for a newly acknowledged start failed at once.

**Cause.** The outage was cleared only when the stream connected again.

**Fix.** A wait raises only for a try that began after the wait did.

**Test.** `tests/contract/client/test_giving_up.py`, the last test.

**Cost.** In a long outage a new wait fails after the next try, not at once.

**Scripts.** `tracker_raises_after_outage`.
