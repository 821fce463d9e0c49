# A holder vouched on a read that was hours old

**Found by** a model that read the code of last copies, and reproduced in a test by another.

**How it showed.** A holder's disk rotted beneath unchanged time stamps. It vouched all the same, which lets the only sound copy go.

**Cause.** A read counted for six hours.

**Fix.** It counts from its beginning, for as long as a read at 500 MB/s takes. The first bytes of a new read would be as old by its end. Machines that ask in a burst still share a read.

**Test.** `test_a_holder_does_not_vouch_for_a_disk_that_has_rotted_since_it_was_last_read` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** Nearly every eviction now waits for a holder to read its copy from its disk. Rot during or just after that read is still missed.
