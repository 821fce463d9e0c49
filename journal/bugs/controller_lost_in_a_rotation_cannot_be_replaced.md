# A controller that was lost between two steps of a rotation could not be replaced

**Found by** a model that followed the manual as the units' user.

**How it showed.** `catalog replace` said to finish replacing the authorities first. With three controllers, each restart that this took closed the catalog.

**Cause.** The command refused, because it only knew how to use the old authorities.

**Fix.** It certifies the successor as the last step that was taken would have.

**Test.** `test_a_controller_is_replaced_between_two_steps_of_replacing_the_authorities` in `tests/system/install/test_missed_changes.py`.

**Cost.** None.

**Scripts.** `controller_lost_in_a_rotation_cannot_be_replaced`
