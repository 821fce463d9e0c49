# Another client's refused starts made a key expire

**Found by** a model that reproduced what the journal admitted.

**How it showed.** After 255,000 refused starts, a key that was 15 s old got 410.

**Cause.** Ended starts, and `Idempotency-Key` records, were deleted beyond the newest 250,000 whatever their age.

**Fix.** No record is deleted for their number until it is a day old. Refused starts are kept in a series of their own, with 256 MiB, so that they push out no others.

**Test.** `test_a_flood_of_refused_starts_pushes_out_no_other` in `tests/unit/controller/test_history.py`.

**Cost.** The bounds in bytes remained, and were [dealt with later](flood_expires_keys.md). A leader of 0.5.0 does not expire the new series; the next newer one does.

**Scripts.** `key_gets_410_within_minutes`
