# A scrub or `verify` cleared a peer's complaint

**Found by** a model that read the agent's code, and reproduced in a test by another.

**How it showed.** A file was wrong in the page cache and right on the disk. A peer complained, a `verify` read the disk, and the copy stayed on offer with its wrong pages.

**Cause.** Any read ended the suspicion, though peers are served from the cache.

**Fix.** A right read of the disk leaves it, so the file is then read through the cache.

**Test.** `test_a_peers_complaint_is_not_cleared_by_a_read_of_the_disk_beneath_the_wrong_pages` in `tests/unit/policy/agent/test_last_check.py`.

**Cost.** One more read in that case.
