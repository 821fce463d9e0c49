# Weightline's own origin did not serve a disk that had turned read-only

**Found by** remounting a second folder read-only and restarting the origin, by a model that wrote none of the code.

**How it showed.** The folder answered 503 to every read, so a start whose file the origin had lost waited for good.

**Cause.** The file that reserves room for a purge was made outside the guard that lets the origin start on a full disk.

**Fix.** It is made when room is first reserved.

**Test.** `test_a_folder_whose_disk_has_turned_read_only_is_still_served` in `tests/contract/origin/test_mirrors.py`.

**Cost.** None.
