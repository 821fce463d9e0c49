# A leader of 0.5.0 could make a halt's passing trouble permanent

**Found by** a model that read the fix of `rolled_back_deployment_hides_no_room`, which caused it.

**How it showed.** With the new field dropped, as a 0.5.0 leader does, the reason went on saying that there was no room.

**Cause.** The whole of `reason` was then taken for the rollback's text.

**Fix.** Only its first part is.

**Test.** `test_a_halt_keeps_no_passing_trouble_after_a_leader_that_drops_new_fields` in `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Cost.** None.

**Scripts.** None.
