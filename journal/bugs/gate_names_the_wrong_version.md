# A gated Pod named the wrong version as being fetched

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** It said that it fetched a model that its node had, while it fetched a draft model.

**Cause.** The message always named the first volume's version.

**Fix.** The controllers say which copies the node lacks, and the message names those.

**Test.** `test_a_fetch_is_named_for_the_version_that_the_node_lacks` in `tests/unit/controller/api/test_steering.py`.

**Cost.** None.
