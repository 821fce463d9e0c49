# A denied question about versioning hid the warning of a shared device

**Found by** an independent test with the rights that the guide lists, by a model.

**How it showed.** The origin and its mirror were buckets at one endpoint, and `status` showed no risk.

**Cause.** A failure to read a bucket's versioning also threw its device away.

**Fix.** The device is kept. Without that right, nothing is said of versioning, as before.

**Test.** `test_a_buckets_device_is_known_without_the_right_to_read_its_versioning` in `tests/contract/origin/test_mirrors.py`.
