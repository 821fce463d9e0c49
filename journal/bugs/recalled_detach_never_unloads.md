# A detach that came to light after a restore unloaded nothing

**Found by.** An independent test of restores, by a model.

**How it showed.** A late machine showed that a deployment's attachment had been detached since the backup. Its record went, but the other replicas kept the adapter.

**Cause.** Only the `detach` command gave a deleted attachment a pass.

**Fix.** Every deletion of an attachment that has bindings does.

**Test.** `test_a_detach_that_a_late_machine_shows_to_have_happened_unloads_the_others` in `tests/simulation/scheduler/test_restored_attachments.py`.

**Cost.** None.
