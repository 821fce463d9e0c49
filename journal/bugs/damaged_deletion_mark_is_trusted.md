# A damaged mark of a deletion brought the record back

**Found by** a model that followed up leads from reading the code.

**How it showed.** A bit flipped in etcd's mark of a deleted deployment on one disk. After a restart of all, the deployment came back and started servers.

**Cause.** The mark has no checksum. The resumed members' hashes differed, but each was trusted once its values had passed.

**Fix.** Resumed members whose hashes differ at one revision stop, and the freshest sound replica founds instead. One that two others outvote counts as damaged. A founder, and a leader before each invitation, reads the uncompacted history and requires every deletion to be of a record that existed (`etcd/history_check.py`).

**What failed.** The learner cannot make this check, because etcd refuses it watches and hashes.

**Test.** `test_a_damaged_deletion_is_not_undone_by_a_reopening`, and the case `deletion` of `test_the_leaders_damage_does_not_replace_a_sound_copy`, in `tests/contract/catalog/test_bad_disks.py`.

**Cost.** Each invitation waits for a read of up to two minutes of history. A mark whose key turned into that of another live record passed this check, which was [a bug of its own](rotten_key_names_another_record.md).

**Scripts.** `damaged_deletion_mark_is_trusted`
