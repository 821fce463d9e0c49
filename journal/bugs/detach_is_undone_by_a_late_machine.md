# After a restore, a late machine undid a detach

**Found by** an independent test of restores, by a model.

**How it showed.** An attachment was found again and detached. When a cut healed, it was attached again.

**Cause.** A detach left no record.

**Fix.** A catalog that has been restored notes the latest 1,000 detaches of attachments that a server may have off the record, and adopts none of those.

**Test.** `test_a_late_machine_undoes_no_detach` in `tests/simulation/scheduler/test_restored_attachments.py`.

**Cost.** Such a detach also writes that list.

**Scripts.** `detach_is_undone_by_a_late_machine`.
