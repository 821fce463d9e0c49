# `changes` left out a repair, and hid from a team an attachment to its replica

**Found by** an independent test of teams, by a model. Script: `changes_leave_out_writes`.

**How it showed.** Of an operator's three writes, the team saw one and an admin two.

**Cause.** A publish was logged only with a save, and a team saw only targets with its prefix.

**Fix.** Each publish of a saved version ends with a commit under its key, so it is logged once however often it is retried. An entry records the team whose start or quota was written to, and a `verify` of a version counts as a write to that name.

**Test.** `test_a_repair_of_a_version_that_seems_sound_is_logged` and `test_a_team_sees_a_repair_and_writes_to_its_start_and_its_quota` in `tests/system/api/test_teams_elsewhere.py`.

**Cost.** One more commit for such a publish.
