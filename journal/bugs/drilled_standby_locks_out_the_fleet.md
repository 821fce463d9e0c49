# A standby that had had a drill locked every machine out at the real takeover

**Found by** a model that tested the operator's tools.

**How it showed.** A standby restored production's backup and was kept. Production accepted a loss, and was later lost. The standby restored the newest backup, and every agent that enrolled again exited with `name_in_use`.

**Cause.** A backup counted as a lost cluster's only if its generation was below the time of the first takeover.

**Fix.** [The standby keeps its own id](drill_forget_kills_production_machine.md), so each backup of production is another cluster's. One that was made after the takeover begins a new takeover under a fresh id. That drops the drill's revocations of production's keys, and its retirements too unless a machine had enrolled in the standby.

**Tried and dropped.** Refusing such a backup, on paper. The operator would have had to set up a cluster in the middle of an outage.

**Test.** `test_a_drill_changes_nothing_at_the_real_takeover` in `tests/system/catalog/test_drills.py`, and `tests/catalog/test_takeover_facts.py`.

**Cost.** That restore needs the origin. Afterwards the standby refuses the backups that it made during the drill. If the standby restores a backup from before its drill, what the drill forgot or retired stays so.

**Scripts.** `drilled_standby_locks_out_the_fleet`
