# A last copy whose record had rotted was kept, but never used

**Found by** a model that tested the machines.

**How it showed.** The origin lost a file, and one byte of the manifest's record rotted on the only holder. Its files were right and stayed on the disk. But `verify` said that no machine had a copy,
starts went elsewhere and failed, and `drain --wait` waited for a rescue that never came.

**Cause.** [Such a folder was repaired](last_copy_evicted_during_its_repair.md) only when an eviction asked about it. The planner knew only listed copies.

**Fix.** When a version is damaged at the origin and no living machine lists it, the planner has each machine with its remains fetch it, also one that is draining. A fetch keeps the right files that it finds,
so the copy is listed again and the ordinary rescue follows. This also covers a crash in the middle of a repair, and a repair that failed once.

**Tried and dropped.** Having the agent ask about each such folder when it starts was only considered. It would read the origin after every crash in a fetch, and miss a later loss.

**Test.** `tests/unit/policy/planner/test_salvage.py`.

**Cost.** Remains that lack the lost file are read in vain, once for each start of that agent and each new leader, and may take room from idle copies meanwhile. The start that first reveals the origin's loss can still fail.

**Scripts.** `last_copy_without_a_record_is_never_used`.
