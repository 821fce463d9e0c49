# After a `chmod`, an unfinished rsync was saved as a mix of two checkpoints

**Found by** a model that tested the product as a user. The exception for leftovers in `unfinished_rclone_copy_is_saved.md` let it through, as 0.5.0 did.

**How it showed.** An rsync from one checkpoint to the next was interrupted in the second shard. After `chmod -R`, `chown -R` or `cp -a`, the folder was saved with a shard of each.

**Cause.** A part counted as left over if its file's time of change was later. Those commands move that time and write nothing.

**Tried first.** A part was taken for a leftover only if it was untouched and its last MiB matched the file. Another model that tested this got a mix through with `chmod 644 *`,
since a fine-tune's frozen tensors match too. That attempt also let any exclude dismiss a folder of parts, so `--exclude '.*'` saved a mix that had been refused before.

**Fix.** No part counts as left over. It is passed only if its file is not wanted, or an exclude spells its name out. The same now holds for a visible part, such as rclone's,
that the patterns leave out beside an older file. Folders such as `.partial` count as rsync's too.

**Test.** `test_new_rights_do_not_make_a_part_a_leftover` in `tests/contract/publish/test_unfinished_copies.py`, and `test_a_part_counts_until_it_is_excluded_even_if_its_file_is_there`
in `test_other_tools.py`, which replaces the test of the exception.

**Cost.** A true leftover is refused until it is deleted or excluded.

**Scripts.** `chmod_hides_an_unfinished_rsync`, `chmod_of_visible_files_hides_an_unfinished_rsync`, `broad_exclude_hides_an_unfinished_rsync`.
