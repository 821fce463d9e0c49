# `apply` let a rule that the file had dropped or widened purge a version

**Found by** an independent test of the edge, by a model.

**How it showed.** A file moved a deployment off an old tag, and removed or widened the rule of `retain` for that name. Another of its writes was refused, and the old rule purged the tag for good.

**Cause.** Rules were changed and deleted after the deployments, so the old rule held for the rest of the run, and after a run that stopped.

**Fix.** A rule that goes or changes is withdrawn first. Writing the wider rule first would be wrong, since setting a rule also lets go of the tags from before a restore, whose deployments may not be back yet. Kept copies are now written before deployments too, since an unchanged rule could purge a version that the file had begun to keep.

**Test.** `test_a_former_rule_takes_nothing_that_the_file_stops_sparing` in `tests/system/client/test_apply.py`.
