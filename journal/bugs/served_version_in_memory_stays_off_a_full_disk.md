# A version in memory was served with nothing on the disk, beside idle copies

**Found by** reading the code, by a model.

**How it showed.** A start had taken the room of the version's base. The version was then served from memory, and a reboot with the origin away left no copy of it, although the disk held only an idle one.

**Cause.** A version that had lost its base was written only into free room, and disks are always full.

**Fix.** While a start uses it, it is written as a fetch would be, in place of idle copies, and that copy on the disk shares the start's lease. Placement had always counted that room as taken.

**Tried and dropped.** Taking an idle version out of memory when its base goes, so that no such copy could exist. `test_a_release_that_is_kept_after_its_base_has_gone_outlasts_a_reboot` then lost a version that is saved today, since the origin's loss came after the eviction and the spare in memory was all that was left. A lease on the base was dropped too: it refuses starts for the sake of the deltas' few bytes, where writing the version whole fits.

**What is left.** The disk may be wholly pinned by the time the spare is wanted. Its base went only after the check that any eviction needs, so a reboot then costs no more than that eviction would have.

**Test.** `test_a_release_that_is_served_with_no_base_is_written_in_place_of_an_idle_copy` in `tests/unit/policy/test_in_memory.py`.

**Cost.** One write of the version, and the idle copies that make way for it.
