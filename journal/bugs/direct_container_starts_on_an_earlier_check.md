# A container started on the check of the one before it

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A restart got a check of 25 s. A block then rotted and the container crashed again. The next one started with no read, and read the rot directly.

**Cause.** A slow check counted for as long again as it had taken, for whichever container came.

**Fix.** The driver names each request for a container, and a check counts only for its own request. See [One read for each container](../one-read-for-each-container.md).

**Test.** `test_a_check_counts_for_its_own_container_and_for_no_other` in `tests/unit/policy/agent/test_container_checks.py`, and the last test of `tests/contract/kubernetes/test_turnstile.py`.

**Cost.** That of [restarted_container_reads_older_rot](restarted_container_reads_older_rot.md).
