# The lab could not play the default installation

**Found by** an independent test of slow starts, by a model.

**How it showed.** A burst onto last copies took 1.2 floors with a mirror in the lab, and 3.9 once that mirror shared the origin's device. `release-stream` hid the same wait.

**Cause.** Each folder of the lab passed for a device of its own, so no victim was hashed. The origin of `release-stream` hashed a release in 0.5 s, which was eight times the rate of its fastest site.

**Fix.** A fleet may have the mirror `same-device`: a second folder of the origin, which shares its process, device and rate. `bursts.releases` gives the nodes of 0.9.0 the same. The origin of `release-stream` needs 8.3 s, which stands for 3 GB/s as its slowest site does for 1.25.

**Test.** `test_a_mirror_lies_on_a_device_of_its_own_or_on_the_origins` in `tests/system/lab/test_local_cluster.py`.
