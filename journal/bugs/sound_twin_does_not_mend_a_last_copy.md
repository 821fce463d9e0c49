# A last copy was not mended from the same bytes in its own folder

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** The first of two equal files rotted after the origin had lost them, and starts failed with `origin_changed`.

**Cause.** Each digest was fetched into its first path, with no look at the others.

**Fix.** A staged file under another path is read, and copied if it is right.

**Test.** `test_a_last_copy_is_mended_from_the_same_bytes_under_another_of_its_paths` in `tests/system/agent/test_real_store.py`.

**Cost.** A repair reads such files up to twice more.
