# Running programs were cut off by new authorities, controllers and tokens

**Found by.** An independent test of the clients, by a model.

**How it showed.** After `authorities sign`, the replacement of every controller or a token's rotation, a router kept its last list and
failed every request after the next roll. The gate controllers no longer evicted Pods from damaged copies. Each had been given the new
files, as the runbooks ask.

**Cause.** `Client` read its cluster file and its authority once, and the gate read its token once. A tracker also ended for good at the
first refusal.

**Fix.** `client/access.py` looks at the files' times before each call and each connection of a stream, and reads them again if they
changed. A missing or invalid file changes nothing. Nor does one that shares no controller, authority or token with the last, since an
autoscaler must not move to another cluster whose file was copied over its own. A tracker raises a refusal in the waits that are under way,
and goes on trying. Reading again only after a refusal was rejected: the client would go on trusting a dropped authority.

**Test.** `tests/contract/client/test_following_files.py`, and `tests/unit/client/test_tracker.py`.

**Cost.** Two `stat` calls for each call. A program that rewrites a cluster file with another token of the same cluster changes its earlier
clients too.
