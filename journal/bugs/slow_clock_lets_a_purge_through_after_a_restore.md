# After a restore by a slow clock, a purge deleted a serving version

**Found by** an independent test of copies and custody, by a model.

**How it showed.** With the controller's clock two minutes behind and the serving machine cut off, an unforced `retire` and `purge` both succeeded.

**Cause.** An unheard machine was taken to need only versions from before the restore, and two clocks decided which those were.

**Fix.** The fact is recorded. A publish that itself claims the name marks the version `after_restore`, and the next restore clears the mark. Every other version may be needed.

**Test.** `test_a_machine_that_is_unheard_since_a_restore_may_need_any_version_from_before_it` in `tests/unit/policy/test_needs.py`.

**Cost.** A version that another site publishes after the restore also stays until the machine reports or is declared dead.
