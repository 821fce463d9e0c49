# After a restore, a version that was known to be damaged showed as saved

**Found by** a model that tested the operator's tools. It is mostly fixed.

**How it showed.** `verify` found rot after the backup. After a restore onto empty disks the version was `saved` until the audit came by, which can take hours.

**Cause.** The origin had the mark, but nothing looked for marks after a restore.

**Fix.** Once the versions are back, the leader lists the marks and examines every version that has such a file. In the script the flag returns after 1 s, against 10 s before.

**Still open.** Until then the version shows as `saved`, so the script still fails. For a large file that lasts until the read has reached the damage.

**Tried and dropped.** Examining before the recovery ends, on paper. Every list of versions would get 503 for as long as those reads take. Flagging on the mark alone would be wrong for a copy that a purge has marked.

**Test.** The last in `tests/contract/origin/test_known_damage.py`, whose second case is an expected failure.

**Cost.** One listing of `files/` after a restore, by each controller that comes to lead.

**Scripts.** `restore_clears_origin_changed`
