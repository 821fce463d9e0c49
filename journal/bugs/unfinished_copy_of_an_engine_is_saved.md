# An unfinished copy was saved if its format was not one that `publish` reads

**Found by** a model that tested the product as a user.

**How it showed.** rsync or rclone was killed while it copied a TensorRT engine, a NeMo file or TensorFlow's variables. The folder was saved without them.

**Cause.** A part counted only if its final name had the suffix of a format that is inspected.

**Fix.** A temporary name that no other file has counts for any format. One that could be meant, such as `.tmp` or six small letters, counts for a longer list of models' suffixes.

**Test.** `test_a_part_counts_whatever_its_format` and `test_other_files_may_have_the_names_of_parts` in `tests/contract/publish/test_unfinished_copies.py`.

**Cost.** About one in 15 of rsync's names has no capital after its first letter, and is missed if the file's suffix is unknown too.

**Scripts.** `unfinished_copy_of_an_engine_is_saved`.
