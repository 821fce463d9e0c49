# The successor of a sole controller that had died opened as another cluster

**Found by** an independent test of the fixes to the operator's tools, by a model.

**How it showed.** The only controller died between `catalog replace` and its successor's start. The successor called the cluster's backup another's, and `accept-loss` opened an empty catalog with none of the saved versions.

**Cause.** A new controller learns its cluster's id from the others, and this one never met any.

**Fix.** `catalog replace` writes the id into a sole controller's successor's folder.

**Test.** `test_if_that_one_dies_the_successor_is_still_of_its_cluster` in `tests/system/install/test_missed_changes.py`.
