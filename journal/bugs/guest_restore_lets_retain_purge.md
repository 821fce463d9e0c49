# After a guest's restore, `retain` purged what its servers used

**Found by** an independent test of an operator's tools, by a model. Script: `guest_restore_lets_retain_purge`.

**How it showed.** A reloaded version and an attached one were purged within 30 s of the restore.

**Cause.** The guest had no record of them, so it said nothing, and that counted as consent.

**Fix.** A site now answers for every name, whether or not it has imported the version. The rule also compares the guest's generation with the one that it knows, and after a restore spares the tags that admit this guest.

**Test.** `tests/unit/policy/sites/test_upheavals.py`, and the step `guests_restore` of `python -m tests.simulation --upheavals`.

**Cost.** The tags that existed at the time stay until the rule is set again.
