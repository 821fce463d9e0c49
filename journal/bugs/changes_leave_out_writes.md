# `changes` left out a repair, and hid from a team an attachment to its replica

**Found by** an independent test of teams, by a model. Script: `changes_leave_out_writes`.

**How it showed.** Of an operator's three writes, the team saw one and an admin two.

**Cause.** A publish was logged only with a save, and a team saw only targets with its prefix.

**Fix.** A repair of known damage is logged when it has succeeded. One of a version that seems sound is still left out, and has an expected failure. An entry records the team whose start or quota was written to, and a `verify` of a version counts as a write to that name.

**Test.** `test_a_team_sees_a_repair_and_writes_to_its_start_and_its_quota` in `tests/system/api/test_teams_elsewhere.py`.

**Cost.** None.
