# A takeover picks the default mirror by the spelling of its address

**Found by** the suite, in which `test_a_new_cluster_takes_over_what_a_release_stored[0.9.0]` failed now and then.

**How it showed.** A new cluster at another address took over a backup. With some addresses the restore waited for the old cluster's mirror, which was gone. With the others it dropped that mirror without asking it.

**Cause.** Both clusters call their default mirror `mirror`, with the same counters, so `Mirror.merged` falls back on comparing the encoded settings.

**Fix.** None yet. The backup's should win, since it may have been promoted, and the new cluster's should be added once that one is removed.

**Test.** `tests/unit/policy/test_open_takeovers.py` is an expected failure.
