# Folder copies from before a takeover undid revocations

**Found by** a model that tested the catalog.

**How it showed.** A new cluster's folders were copied before its restore. After all disks were lost, `accept-loss` from those copies let a forgotten machine in, and the cluster refused its own backups as another cluster's.

**Cause.** A takeover changes the cluster's id. The copies had the earlier one, whose list at the origin knows nothing.

**Fix.** Recovery looks for a list at the origin that has this controller's certificate serial and a later takeover. If there is one, the catalog goes back to that id and its facts are applied. The manual also asks for new copies after a takeover. Since [a later fix](drill_forget_kills_production_machine.md), a new cluster's first takeover leaves its id as it is.

**Tried and dropped.** Applying the revocations of every cluster's list was dropped without being run. Another cluster's revoked key could have had a machine of the same name declared dead while it waited to enrol again, and backups would still have been refused.

**Test.** `test_a_controllers_copy_from_before_a_takeover_knows_of_the_takeover_and_of_later_revocations` in `tests/system/catalog/test_restoring.py`.

**Cost.** With such copies, revocations hold only once the origin answers. A standby that is put back to copies from before a drill goes on under the id that it took over, so set it up afresh instead. If the controller that recovers has got a new certificate since the list was written, the id is not found.

**Scripts.** `copies_from_before_a_takeover_undo_revocations`
