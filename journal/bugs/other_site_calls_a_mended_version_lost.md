# A site called a version lost after another had mended it

**Found by** an independent test of the core, by a model.

**How it showed.** Forty seconds after the repair, the second site still kept its copy, and refused a start for the room.

**Cause.** It looked into another site's finding when that appeared, but not when it went.

**Fix.** It does both.

**Test.** `test_a_file_is_looked_at_again_once_another_site_withdraws_its_finding` in `tests/contract/origin/test_audit.py`.

**Cost.** None that is known.
