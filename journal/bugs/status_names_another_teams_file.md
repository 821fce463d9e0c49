# `status` showed a team a file of another team's version

**Found by** an independent test of teams, by a model. Script: `status_names_another_teams_file`.

**How it showed.** A notice of damage at the origin named the file, with only the version's name hidden.

**Cause.** One notice is written for all callers, and only names with a prefix were replaced.

**Fix.** A notice that is about other teams' versions alone is left out for a team, in `status`, `cluster` and the console.

**Test.** `test_a_notice_about_another_teams_version_is_left_out` in `tests/unit/controller/api/test_viewer.py`.

**Cost.** None.
