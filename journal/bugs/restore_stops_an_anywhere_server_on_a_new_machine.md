# A restore stopped a server of `--anywhere` whose machine had enrolled after the backup

**Found by** an independent test of an operator's tools, by a model.

**How it showed.** The machine reported 10 s late. Its start was `lost` by then, and its server was stopped.

**Cause.** The site waited only for machines that had a record in the backup, and for 60 s.

**Fix.** It also waits for those that are only enrolled, and for `dead_after_s`.

**Test.** `a_start_on_a_late_machine_that_the_backup_lacks_is_not_given_up` in `tests/support/simulation/restore_stories.py`.

**Cost.** While a machine stays away, a restored site can refuse `--anywhere` for that long.
