# Two steps that should have been one

**Found by** a model that tried the limits that the journal admitted. Scripts: `crash_at_launch_fails_placed_start`, `model_dir_missing_for_an_instant`.

**How it showed.** An agent that was killed just before it wrote a launch spec failed the placed start. And an early start's `model_dir` was missing for an instant at the commit.

**Cause.** The keeper's record was emptied before it was written, and the link was removed before the folder was renamed.

**Fix.** The spec overwrites the pin in one write. Appending it was not done, since 0.5.0 would take such a record for a pin after a rollback. The folder and its link are swapped with `RENAME_EXCHANGE`.

**Test.** `test_a_keepers_record_is_never_empty_between_its_pin_and_its_launch` in `tests/contract/agent/test_what_servers_leave.py`, and `test_a_folder_takes_the_place_of_its_link_in_one_step` in `tests/contract/agent/test_unusual_disks.py`.

**Cost.** None. A pin that was inherited is still voided just before its launch, so a second crash in that instant fails the start. The other order could launch it twice.
