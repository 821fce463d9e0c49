# A new version was saved on a file that had already rotted at the origin

**Found by.** An independent test of the core, by a model.

**How it showed.** A publish from a sound folder succeeded, and the version's first start failed with `origin_changed`.

**Cause.** A file that the origin already had was accepted on its size.

**Fix.** The publisher reads it back. If it is damaged, the publisher uploads its own bytes, which also mends the versions that share it.

**Test.** `test_a_new_version_is_not_saved_on_a_file_that_has_rotted`.

**Cost.** Publishing files that the origin has, as when a publish is resumed, now takes one read of them from there.
