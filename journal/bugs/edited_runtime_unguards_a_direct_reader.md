# After an edit of `direct_io`, an older server read an unchecked disk

**Found by** an independent test of servers, by a model.

**How it showed.** A server was launched under `direct_io = true`, which was then edited to `false`. It was given an adapter at once, and read a rotten block of it directly.

**Cause.** A load was judged by today's runtime of that name.

**Fix.** How a server reads is recorded when its process begins, in the keeper's record, and all its loads go by that. A server of release 0.7.0 has no such record, so its loads wait for the read.

**Test.** `test_a_hook_waits_for_the_read_as_its_server_was_launched_whatever_became_of_the_runtime` in `tests/unit/policy/agent/test_shielding.py`.

**Cost.** None, but for those older servers.
