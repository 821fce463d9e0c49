# A restore at a controller with a full disk closed the catalog for a minute

**Found by** a model that tested the catalog.

**How it showed.** One controller of three had 21 MB free and got the backup. Every member stopped, and after 60 s the command failed with a 409 that did not name the disk. With no room for the upload, the answer was a 500.

**Cause.** Only the controller that has the backup may found, and it ordered the stop without looking at its own disk.

**Fix.** It first checks that its disk takes writes and has room for the backup and etcd's log. If not, or if the upload cannot be written, it answers 409 with the cause.

**Test.** `test_a_controller_without_room_refuses_a_restore_and_stops_nobody` in `tests/system/catalog/test_operator_slips.py`, and `test_a_backup_that_does_not_fit_on_the_disk_is_refused_with_the_cause` in `tests/api/test_taking_over.py`.

**Cost.** The command does not try another controller by itself. A restore that would just have fitted once the member had stopped is refused too. The check is an estimate, so a disk that fills during the founding still costs that minute.

**Scripts.** `restore_at_a_full_controller_closes_the_catalog`
