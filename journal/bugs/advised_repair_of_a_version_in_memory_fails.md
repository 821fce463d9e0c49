# The advised repair of a version in memory failed

**Found by** an independent test of publishing, by a model.

**How it showed.** The command that `verify` names gave `version_conflict`.

**Cause.** A repair had to repeat the version's terms.

**Fix.** In a repair, the terms that are not stated stay as they were saved.

**Test.** `tests/system/publish/test_options.py`.

**Cost.** None.
