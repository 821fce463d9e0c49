# A hung disk kept the catalog closed, and nothing named it

**Found by** a model that tested the catalog.

**How it showed.** After a restart of all, one disk hung on reads or on writes. All three showed `catching_up` with no notice, and `accept-loss` was refused. With five, the same replica also held the learner's seat.

**Cause.** The supervisor waited for its disk in a thread while the controller went on gossiping, so it was neither absent nor ready.

**Fix.** A replica whose call to its disk has lasted 10 s, or whose log cannot be read, says that it is sidelined. The others treat it as absent, which the rules already allow for, and `status` names it. It is never taken for empty. A disk that can be read but takes no writes counts as unusable, so the others reopen without it.

**Test.** `test_a_disk_that_cannot_be_read_is_named_and_waited_for` and `test_a_learner_that_is_stuck_does_not_keep_others_out` in `tests/contract/catalog/test_bad_disks.py`.

**Cost.** A log that gives read errors used to count as empty. Now the operator must mend the disk, or stop that controller and accept the loss.

**Scripts.** `hung_disk_keeps_catalog_closed`, `disk_that_hangs_on_writes_closes_catalog`
