# After a restore, machines took up no new start of a later version

**Found by** a model that tested the operator's tools.

**How it showed.** A new start of a version that was published after the backup stayed `queued` on machines that ran it.

**Cause.** A server was adopted before its version was saved again. The session noted the manifest as sent although the catalog had none.

**Fix.** Only manifests that were sent are noted, and orders are sent again when a version that they lacked is saved.

**Test.** `test_an_agent_gets_the_manifest_of_a_version_that_is_saved_after_its_server_was_adopted` in `tests/system/catalog/test_restoring.py`.

**Cost.** One pass over a controller's sessions for each new version.

**Scripts.** `start_hangs_after_restore`
