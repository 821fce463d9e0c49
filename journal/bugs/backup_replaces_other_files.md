# A backup replaced devices and links, and hung on a pipe

**Found by** a model that tested the operator's tools, and one that tried the failures in public reports.

**How it showed.** `catalog backup` replaced a null device or a link by a plain file, left the old backup at the link's target, and never returned from a pipe.

**Cause.** The check read through the path, and the rename replaced the name itself.

**Fix.** `backup_target` follows links, and refuses anything that is not a plain file before it opens it. A restore refuses such a path too, and `-` is refused.

**Test.** `tests/system/catalog/test_backup_files.py`.

**Cost.** None.

**Scripts.** `backup_replaces_other_files`, `backup_to_stdout`
