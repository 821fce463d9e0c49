# `purge` could not free a full origin

**Found by** an independent test of the core, by a model.

**How it showed.** It deleted nothing and said nothing for 150 s.

**Cause.** A purge writes some records before it deletes, and the own origin had no room for them.

**Fix.** The origin keeps a reserve from uploads, and gives it up when a record finds the disk full. It takes no upload until it has the reserve again.

**Test.** `tests/system/origin/test_full_disk.py`.

**Cost.** Up to 16 MiB of the origin's disk.
