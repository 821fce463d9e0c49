# A dry run passed terms that a publish refuses

**Found by** an independent test of publishing, by a model.

**How it showed.** A mistyped `--only-in` exited 0 with `--dry-run`.

**Cause.** Terms were checked only by the commit.

**Fix.** The first read of the version carries the terms, and the controller checks their places. The client compares them with a saved version's before it uploads.

**Test.** `tests/system/publish/test_options.py`.

**Cost.** None.
