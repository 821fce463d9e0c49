# After a drill, production took its own backup for a lost cluster's

**Found by** a model that tested the operator's tools.

**How it showed.** A standby had restored a backup. Production later restored a newer one from its folders' copies, said that its machines must enrol again, and never replaced a dead machine's replica.

**Cause.** The drill wrote the note of its takeover into production's list at the origin.

**Fix.** [The standby keeps its own id](drill_forget_kills_production_machine.md), and writes only to its own list.

**Tried and dropped.** Nothing.

**Test.** `test_a_drill_changes_nothing_in_production` in `tests/system/catalog/test_drills.py`.

**Cost.** As in that entry.

**Scripts.** `drill_makes_production_take_its_keys_for_lost`
