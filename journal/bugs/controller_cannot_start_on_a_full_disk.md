# A controller could not start on a full disk

**Found by** a model that tested the operator's tools.

**How it showed.** It exited with "No space left on device" at each start, so after a restart of all the catalog stayed closed and `status` did not name the disk.

**Cause.** It wrote a new certificate before it ran, and a failure there was fatal.

**Fix.** It goes on with the certificate that it has, and the hourly renewal logs the cause and tries again. Beside it, from a lead: `weightline agent` refuses a folder whose certificate is another user's, since one run as root left files that the unit's user could not read.

**Test.** `tests/system/install/test_awkward_starts.py`.

**Cost.** To run an enrolled agent as another user, give that user its folder first.

**Scripts.** `controller_cannot_start_on_a_full_disk`
