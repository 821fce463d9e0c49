# A last copy was evicted on an old read of the origin

**Found by** an independent test of copies and custody, by a model.

**How it showed.** The origin's file rotted after a read ahead of need, and the only sound copy went a minute later.

**Cause.** Such a read counted for 100 times as long as it took, or for four hours, and other reads prolonged it without limit.

**Fix.** It counts for ten times as long as it took, or a second for 10 MB, and never for over ten minutes. Rot within that time is still not seen.

**Test.** `test_no_read_counts_for_over_ten_minutes` in `tests/contract/origin/test_old_evidence.py`.

**Cost.** More reads of the origin, and fewer sole copies are ready to go at any moment.

**Scripts.** `last_copy_goes_on_an_old_read`
