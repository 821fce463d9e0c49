# A Pod's first container started on rot that came while its init container ran

**Found by** an independent test of Pods' checks, by a model.

**How it showed.** A block rotted 25 s before the kubelet asked for the server's container, which then read wrong bytes.

**Cause.** The Pod's fetch counted as its first container's read for 600 s. A container could also join a check that any other reader of the link had begun, such as `ls -lL` on the node.

**Fix.** Every container waits for a read that began after its request. A new attempt begins a new request in the driver, unless it is a retry that is still owed its answer. The agent gives no request the answer to an earlier one.

**Test.** `test_a_first_container_is_refused_rot_that_came_while_an_init_container_ran` in `tests/unit/policy/agent/test_container_checks.py`, and `test_a_container_joins_no_check_that_an_onlooker_began_and_its_retries_begin_none` in `tests/contract/kubernetes/test_turnstile.py`.

**Cost.** The first container on a copy that was just fetched waits for one read of the disk. One with a `subPath` waits for two.
