# A file that was put back stayed lost until a restart

**Found by** a model that tested the connectors. Script: `object_put_back_stays_unseen`.

**How it showed.** A file that was missing when the own origin started was not served after it had been put back.

**Cause.** The origin read its folder's names only at its start.

**Fix.** A listing first looks for new names if the folder has changed.

**Test.** `test_a_file_that_is_put_back_is_served_without_a_restart` in `tests/contract/origin/test_disk_faults.py`.

**Cost.** Up to 2% of one thread's time while objects are being written.
