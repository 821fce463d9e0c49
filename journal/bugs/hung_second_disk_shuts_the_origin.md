# A hung disk under one folder shut the whole origin

**Found by** an independent test of the catalog and the own origin, by a model.

**How it showed.** After 40 publishes beside a second disk whose writes blocked, the origin had 4,101 threads and answered nobody.

**Cause.** A request that waits for a disk keeps its thread and its connection after its caller has gone, and both folders drew on the same 4,096. Such writes also counted as the brief requests for which new connections are held back. At start-up, both folders were opened in turn with no limit on the wait.

**Fix.** A folder has at most 1,024 writes under way, and one of two folders at most 3,072 requests. More get 503. A brief request stops holding others back after 10 s. Each folder is opened on a thread of its own.

**Test.** `test_a_hung_disk_costs_only_its_own_folder` and `test_a_disk_that_hangs_as_it_is_opened_keeps_the_other_from_nobody` in `tests/contract/origin/test_bounds.py`.
