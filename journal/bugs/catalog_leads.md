# Four ways to hold up or mislead a controller

**Found by** models that read the code and the journal; none was run on a cluster.

**How it showed.** Only in the tests named below.

**Cause.** A backup that nobody read held back compaction without limit. A defect in rebuilding the scheduler ran outside its guard, and would have ended each controller in turn. An hourly check that was interrupted counted as done. A disk that does not say which etcd wrote it, as those of 0.2.0 do not, counted as damaged if the etcd at hand could not open it.

**Fix.** A backup is given up once a write has waited a minute. A failed rebuild is tried again every 5 s, and that controller does not lead meanwhile. The check is repeated until it ends. Such a disk is never given up over an exit of etcd.

**Test.** `tests/unit/controller/test_bounded_work.py`, and `test_a_disk_that_does_not_say_which_etcd_wrote_it_is_not_given_up` in `tests/contract/catalog/test_bad_disks.py`. The hourly check has no test of its own.

**Cost.** A backup into a pipe that stalls for a minute fails.
