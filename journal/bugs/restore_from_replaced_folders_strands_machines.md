# A restore on the folder of a replaced controller succeeded, and the machines silently refused it

**Found by** an independent test of the runbooks, by a model.

**How it showed.** The operator's copy of the folder was from the installation. After the restore no machine returned, and nothing said why.

**Cause.** Machines refuse a replaced controller for good, since its key may have been stolen. The restore knew only the folder's list of controllers.

**Fix.** The lasting facts name the replaced controllers. A restore on none but those is refused, and points to a takeover. While the origin is away that cannot be known, so the agent also logs why it refuses a controller.

**Test.** `test_a_restore_is_refused_on_the_folder_of_a_replaced_controller` in `tests/system/install/test_missed_changes.py`.

**Scripts.** `restore_from_replaced_folders_strands_machines`
