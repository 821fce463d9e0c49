# A team's `rollback` started another team's version

**Found by** an independent test of teams, by a model.

**How it showed.** `ads/chat` had once run `search/chat:v1`, before the team `search` was made. The token of `ads` could roll back to it, and scale it up.

**Cause.** The API checked only a call's arguments, and the leader chose the release without knowing who had asked.

**Fix.** The command carries the team. The leader refuses any write that would give another team's version a further server: a rollback, a promotion, a new release of it, a canary beside it, or a higher count. While a controller of 0.7.0 could lead, the API refuses such a deployment's writes that name no version.

**Test.** `test_no_write_of_a_team_starts_another_teams_version` in `tests/unit/policy/scheduler/test_release_that_served.py`.

**Cost.** A team cannot scale up a deployment to which an admin has given another team's version.

**Scripts.** `rollback_reaches_another_teams_version`.
