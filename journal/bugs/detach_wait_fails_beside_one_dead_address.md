# `detach --wait` failed after a detach that had worked, if half the listed addresses were down

**Found by** an independent test of the clients, by a model.

**How it showed.** With one of two listed controllers killed, the command was silent for over a minute, and then exited 1 with `catalog_unavailable`.

**Cause.** A detach ends with a 404. The client takes that code only from a majority of its addresses, since one controller of an older release may lack a route.

**Fix.** A 404 whose cause shows that it came from the catalog is final at once. An unknown mirror or retention rule has no cause, and still needs the majority.

**Test.** `test_what_the_catalog_lacks_needs_no_second_controller` in `tests/contract/client/test_failover.py`.
