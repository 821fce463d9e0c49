# A version in memory was never written once its base had gone

**Found by** an independent test of copies and custody, by a model.

**How it showed.** After a reboot with the origin away, a replica stayed queued although its disk had been nearly empty.

**Cause.** Only a kept copy was written to the disk.

**Fix.** One that has lost its sources is written too, into room that is free.

**Test.** `test_a_release_whose_base_has_gone_is_written_once_there_is_room` in `tests/unit/policy/test_in_memory.py`.

**Cost.** One write of the version.

**Scripts.** `evicted_base_leaves_nothing_for_a_reboot`
