# A drilled standby refuses the backup of production's successor

**Found by** a model that tested [the fix](drill_forget_kills_production_machine.md) that caused it. No release had it.

**How it showed.** After a drill, production moved to another new cluster, which was lost too. The standby refused that cluster's backup, and an older one undid its retirements. A fresh cluster gets it right.

**Cause.** The successor has an id of its own, from which the standby has not taken over.

**Fix.** It is open, and no code was tried. The fix that caused it stays, since the bug before it stopped production's servers. The manual says to set such a standby up afresh.

**Test.** `test_a_drilled_standby_takes_the_backup_of_productions_successor` in `tests/api/test_taking_over.py` is an expected failure.

**Cost.** None.

**Scripts.** `drilled_standby_refuses_the_successors_backup`, which still exits 1.
