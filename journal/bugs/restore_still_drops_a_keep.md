# A restore still dropped `warm --keep` in two cases

**Found by** a model that tested the fixes to the restore.

**How it showed.** The version fitted only a machine that had enrolled since the backup, or somebody ran a plain `warm` while the recovery waited for the origin.

**Cause.** [The repeated request](restore_drops_kept_copies.md) was checked against the backup's machines. And a plain `warm` gave the restored `keep` a new date, so that it passed for a later release.

**Fix.** A repeated request is not checked for size. A version's date counts for `keep` only if its last request was to keep or to release.

**Test.** `tests/unit/policy/scheduler/test_repeated_keeps.py`.

**Cost.** The command has a new optional field, which a leader of 0.5.0 ignores.

**Scripts.** `restore_still_drops_a_keep`
