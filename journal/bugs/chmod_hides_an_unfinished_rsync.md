# After a `chmod`, an unfinished rsync was saved as a mix of two checkpoints

**Found by** a model that tested the product as a user. The exception for leftovers in `unfinished_rclone_copy_is_saved.md` let it through, as 0.5.0 did.

**How it showed.** An rsync from one checkpoint to the next was interrupted in the second shard. After `chmod -R`, `chown -R` or `cp -a`, the folder was saved with a shard of each.

**Cause.** A part counted as left over if its file's time of change was later. Those commands move that time and write nothing.

**Fix.** The part must also be untouched since it was written, and its last MiB must equal the same range of the file. Folders such as `.partial` count as rsync's too.

**Test.** `test_new_rights_do_not_make_a_part_a_leftover` in `tests/publish/test_remaining_gaps.py`. The test of leftovers had set its parts' dates back, which now counts
as touching them, so it writes them first instead.

**Cost.** A true leftover is refused after such a command, until it is deleted or excluded. One case remains: both checkpoints have the same bytes where the part ends, and the old file
alone was touched, or all were copied without their dates.

**Scripts.** `chmod_hides_an_unfinished_rsync`.
