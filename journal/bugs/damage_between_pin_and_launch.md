# A write that kept its time stamp reached a server

**Found by** a model that tried the limits that the journal admitted. Scripts: `damage_between_pin_and_launch`, `resident_copy_on_overlay_misses_a_write`.

**How it showed.** A program with a file mapped changed a byte between the pin and the launch. On overlayfs, a write in the upper folder was missed at any time.

**Cause.** A launch within a second of its pin's read compared only time stamps. And a lease on an overlay's inode is not broken by a writer beneath it.

**Fix.** The shortcut is gone. Files become resident only on ext4, XFS, Btrfs and tmpfs. Adding the change time to the proof would have passed the script, but misses a mapped writer.

**Tests.** `test_damage_that_moves_no_time_stamp_is_found_however_soon_the_launch_follows_the_pin` in `tests/unit/policy/agent/test_last_check.py`, and `test_a_write_beneath_an_overlay_is_found` in `tests/contract/agent/test_residency.py`. The first fails if a launch within a second of the pin skips its check.

**Cost.** A copy that cannot be resident, or whose runtime has `direct_io`, is read twice for each start and not once. That now includes every copy on other file systems, such as ZFS.
