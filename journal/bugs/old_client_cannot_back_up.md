# The last release's client could not take a backup

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** Once the controllers were upgraded, `catalog backup` of 0.6.0 failed and left no file. That of 0.7.0 would have done the same.

**Cause.** The client refused a download whose format it did not know, although it only keeps the file.

**Fix.** The client now checks only that the file is whole. For older clients the controller puts a frame of a format that they know before the true one.

**Test.** `tests/unit/etcd/test_backup_formats.py`.

**Cost.** An old controller refuses such a file with `internal` instead of advice to upgrade. It restores nothing.
