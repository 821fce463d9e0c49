# A node with an emptied configuration, or an expired certificate and a revoked key, never came back

**Found by.** A model that tested Kubernetes, by reading. Both were then reproduced on a real kubelet.

**How it showed.** In the first case the agent crashed at every start. In the second it ran, and logged for ever that its key was not enrolled. No Pod could mount.

**Cause.** Only credentials that were not whole, or that a controller refused on a connection, made a node enrol again. An expired certificate gets no connection.

**Fix.** A node also enrols again if its configuration cannot be loaded, or its certificate has expired.

**Test.** `test_a_damaged_configuration_is_dropped`, and the case `expired` in `tests/unit/kubernetes/test_joining.py`.

**Cost.** A node that was off for over a year, or whose clock is that far ahead when its agent starts, gets a new key although its old one might have been renewed.

**Scripts.** None.
