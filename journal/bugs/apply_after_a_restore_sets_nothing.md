# `apply` left a restored deployment with no replica, and `--wait` never returned

**Found by** an independent test of the edge, by a model.

**How it showed.** A deployment was deleted after the backup, or changed and changed back. After the restore it started nothing until it was set again, while `apply` said that nothing differed.

**Cause.** Only differences were written, and no reply said that a deployment was waiting to be set again.

**Fix.** A deployment shows `restored`, and `apply` writes those that do.

**Test.** `test_it_sets_each_deployment_again_after_a_restore` in `tests/system/client/test_apply.py`.
