# On ext4, the own origin took no more objects from about 37,000 versions

**Found by** an independent test of the system's limits, by a model.

**How it showed.** Publishes got "No space left on device" with over 90% of the disk free.

**Cause.** All objects lay in one folder, whose index on a default ext4 is full at about 3 million such names.

**Fix.** Once that folder is crowded, every new object goes [into subfolders](../the-origins-folder.md). Nothing is moved.

**Test.** `test_ext4_without_large_dir_has_room_for_every_objects_name` in `tests/contract/origin/test_large_folders.py`.
