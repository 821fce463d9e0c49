# On a file system with large allocation units, the store passed its cap

**Found by** a model that ran agents on unusual file systems.

**How it showed.** On ext4 with `bigalloc` and clusters of 1 MiB, four versions with 15 small files each took 170 MB under a cap of 100 MB, while the agent counted 80 MB.

**Cause.** Files, folders and logs were all rounded up to 4 KiB.

**Fix.** Each survey writes one block to a nameless file and asks what it takes, and the account uses that unit. `statvfs` was no use: it gives 4 KiB under `bigalloc` and under an XFS extent size hint, and 1 MiB on NFS. The planner still counts in 4 KiB, since it keeps one size for each version. As with other programs' files in the store, the agent then refuses what does not fit, and the start moves.

**Test.** `test_small_files_keep_to_the_cap_where_each_takes_a_mebibyte`.
