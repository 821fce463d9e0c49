# Forked workers read each other's replies

**Found by.** A model that tested the connectors.

**How it showed.** `get_version("m:1")` returned `m:2` in a worker that was forked after a call.

**Cause.** The workers inherited one idle connection.

**Fix.** A process that did not make the idle connections closes its descriptors of them. One hang after a fork, which the finder
saw once over HTTPS, was not diagnosed.

**Test.** `tests/contract/client/test_giving_up.py`, the last test.

**Cost.** None.

**Scripts.** `forked_client_gets_anothers_reply`.
