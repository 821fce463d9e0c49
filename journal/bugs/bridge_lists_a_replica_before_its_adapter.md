# The bridge sent an adapter's requests to a replica that lacked it

**Found by** an independent test of the admitted faults, by a model.

**How it showed.** After a count rose, a quarter of the adapter's requests reached the new replica while it was still loading.

**Cause.** A replica joins the endpoints before it has its attachments, and stock routers cannot route by attachment.

**Fix.** The bridge keeps a new replica from routers while it loads an attachment that a routed one serves. That ends if the load fails, the others go, or a minute passes, so a bad adapter cannot take the base model down.

**Test.** `test_a_new_replica_gets_requests_once_it_has_what_the_others_serve` in `tests/contract/bridge/test_discovery.py`.

**Cost.** A new replica gets its first request later by the time that its attachments take.

**Scripts.** `bridge_lists_a_replica_before_its_adapter`
