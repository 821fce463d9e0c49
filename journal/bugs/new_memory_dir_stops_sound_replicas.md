# A new `memory_dir` stopped sound replicas, and their memory was never freed

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** After the agent's restart, a replica on a version in memory was stopped as damaged. A purge left its files in the old tmpfs.

**Cause.** Only links into the present folder counted as copies in memory.

**Fix.** The store's links name the earlier folders. Those are surveyed, searched for mounts, hidden from servers and freed like the present one.

**Test.** `test_a_copy_under_an_earlier_memory_dir_is_still_found_and_freed` in `tests/system/agent/test_memory_folder.py`.

**Cost.** None that is known. A store that is moved to another path still takes no folder over, since it might be a copy of a live one.
