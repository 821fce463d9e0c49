# A drilled standby missed what production had done since

**Found by** a model that tested [the fix](drill_forget_kills_production_machine.md) that caused it. No release had it.

**How it showed.** After a drill, production retired, purged and forgot, and was lost. The standby restored the drill's backup again while the origin was away, and none of that was ever applied.

**Cause.** A cluster that had taken over no longer needed the origin for the lost cluster's backups, and its recovery reads only its own list.

**Fix, in part.** It needs the origin until it has had a machine, and otherwise refuses the restore. A standby in which a machine enrolled cannot be told from a real successor, and still misses those facts.

**Tried and dropped.** On paper: reading the earlier cluster's list in every recovery. After a move, a cluster would then follow one that lives on.

**Test.** `test_a_drilled_standby_needs_the_origin_for_what_production_did_since` in `tests/api/test_taking_over.py`, with an expected failure for that case.

**Cost.** A real successor cannot repeat its restore without the origin until its first machine has enrolled.

**Scripts.** `drilled_standby_forgets_later_revocations`.
