# A replica that was launched again got requests before it had its attachments

**Found by** an independent test, by a model. It was a known issue of 0.8.0.

**How it showed.** With the catalog away, routers still held the port, and the new server answered a request for an adapter from the base model.

**Cause.** A hook runs only once the server is ready, and by then its port is open. Launching on another port would put a relay in front of the server's traffic for the rest of its life.

**Fix.** A replica with a port is not launched again if it had loaded an attachment. One whose attachments were still on their way is, since no router knew of those.

**Test.** `test_none_opens_a_port_at_which_routers_expect_an_attachment` in `tests/unit/policy/agent/test_restarts.py`, and `tests/system/e2e/test_many_failures.py`.

**Cost.** Its base model stays down too, until the catalog is back.
