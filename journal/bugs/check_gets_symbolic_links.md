# `--check` got symbolic links

**Found by** a model that tried the product as a new user.

**How it showed.** A verifier of signatures refused a sound model.

**Cause.** Local files were linked into the folder symbolically, although a server gets ordinary files.

**Fix.** They are hard links. If `TMPDIR` is on another file system, the folder is a hidden one beside the largest file, since a copy of a large model would often not fit. A file that takes no link is copied.

**Test.** `test_a_check_gets_ordinary_files_and_leaves_nothing` in `tests/system/publish/test_options.py`.

**Cost.** A link changes a file's time stamp, so the source is read once more after the upload. A `publish` that is killed outright can leave that hidden folder.
