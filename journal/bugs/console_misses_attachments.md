# The console showed an adapter in use as unused, and a stuck one as loaded

**Found by** a model that used the console in a browser.

**How it showed.** An adapter on four servers had "Servers 0" and no starts. One that could not be fetched read "2 attachments", and its fetch was "Warming ahead". A burst left out the fetches of its further versions.

**Cause.** The snapshot, the bursts and the search knew only the versions in a start's spec, or only its main one.

**Fix.** A replica counts for each version that it has loaded, and as waiting for those that it is to load. A deployment lists its attachments with their states, and a burst and a search cover further versions.

**Test.** `tests/system/console/test_versions_in_use.py`, and the last test of `test_layout.py` beside it.

**Cost.** None.
