# A backup was spliced from two tries

**Found by** an independent test of stores, by a model.

**How it showed.** The origin took a backup's first part and then failed, so the mirror took the backup. The origin later got the other parts, and the whole could not be restored.

**Cause.** Each try read the catalog anew under the same label, and a copy keeps the parts that are there. No release had this.

**Fix.** Each try has a label of its own.

**Test.** `test_a_try_that_broke_off_leaves_no_part_in_the_backup_of_the_next_store` in `tests/contract/origin/test_backups.py`.
