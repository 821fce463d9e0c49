# A restore lost the cordons and drains since its backup

**Found by** the manual, which admitted it.

**How it showed.** A machine that had been taken out of service got new starts.

**Cause.** Only the catalog had them.

**Fix.** They are lasting facts, and come back as cordons. An uncordon is recorded too, but is never applied, so that a list which lags cannot put a machine back into service.

**Test.** `a_cordon_and_a_drain_since_the_backup_keep_work_away` in `tests/support/simulation/restore_stories.py`.

**Cost.** A restore that has neither a recent folder nor the origin still loses them. Applying them later could undo an uncordon that was acknowledged meanwhile.
