# After a restore, etcd accepted a replaced controller's certificate

**Found by** a model that followed the manual as the units' user.

**How it showed.** A controller that had joined since the backup was lost, left out of a restore and replaced. Its certificate still got answers from etcd's peer port.

**Cause.** The restored catalog knew only the backup's serial numbers.

**Fix.** The serial numbers are lasting facts, and a founder lays the latest over the backup's.

**Test.** `test_a_controller_that_is_newer_than_the_backup_is_still_shut_out_once_it_is_replaced` in `tests/system/install/test_missed_changes.py`.

**Cost.** `lasting.json` has a new optional field.

**Scripts.** `restore_forgets_which_certificate_to_refuse`
