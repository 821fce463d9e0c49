# A bad sector at the own origin looked like an outage

**Found by** a model that tested the connectors. Script: `bad_sector_at_origin_is_never_flagged`.

**How it showed.** `verify` ran into a read error and flagged nothing. The last good copy was evicted, and publishing again mended nothing.

**Cause.** The error came after the reply's head, so the origin dropped the connection without a word, and the object still passed every look.

**Fix.** The origin logs the error and remembers the spot. It answers 404 for that object for as long as the spot cannot be read, and deletes nothing. A look whose read breaks off asks once more.

**Test.** `test_a_file_is_lost_for_as_long_as_the_disk_cannot_read_it` in `tests/contract/origin/test_disk_faults.py`.

**Cost.** Each request for such an object reads the bad spot again. An error from `stat` or `open` still counts as an outage, so nothing is flagged and no last copy goes.
