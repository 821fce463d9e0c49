# A controller's wrong clock purged a file that had just been saved

**Found by.** A model that followed leads.

**How it showed.** A controller whose clock was eight days ahead purged beside a publish, and deleted its fresh upload after the
publish had been acknowledged.

**Cause.** The purge judged age by its host's clock, and the commit looked for the purge's mark only on copies that seemed old by
another host's.

**Fix.** The purge uses the controllers' agreed time. The commit looks for the mark on every stored copy, so the two exclude each
other whatever any clock says.

**Test.** `tests/contract/origin/test_false_listings.py`, `test_fresh_bytes_that_a_purge_has_marked_are_not_counted_on`.

**Cost.** One more HEAD for each file over 64 KiB when a version is saved.

**Scripts.** `purge_with_wrong_clock_deletes_new_version`.
