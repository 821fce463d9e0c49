# A fetch that began ahead of its victims made folders beyond the cap

**Found by** a model that read the reserve against promise 1.7, and then tried it on a real agent.

**How it showed.** With the origin paused, a disk with a cap of 20 MB had 19.9 MB of files and 1,507 folders, which take another 6 MB on ext4.

**Cause.** Only the writes of the files were held to the free space. The version's folders and its record were made at once, even if only 2% of it fitted.

**Fix.** A fetch begins ahead of its victims only if the free space holds those too.

**Test.** `tests/unit/policy/test_reserve.py`.
