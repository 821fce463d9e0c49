# A damaged copy on a full overlay was never repaired

**Found by** a model that tried to break the agent's fixes. Script: `damaged_copy_on_a_full_overlay`. No release had it.

**How it showed.** Every start failed with `no_disk_space`, although an idle copy could have gone.

**Cause.** [Moving its files aside](unrenamable_copy_is_deleted_unconfirmed.md) copies them up, and that job's failure led to no eviction.

**Fix.** It now counts as a lack of room for that version.

**Test.** `test_room_is_made_for_files_that_must_be_copied_to_be_moved` in `tests/contract/agent/test_salvage.py`.

**Cost.** None.
