# A team was told the names of deployments of no team

**Found by** an independent test of teams, by a model. Script: `team_is_told_other_deployments_names`.

**How it showed.** `retain` and a refused `retire` named an admin's deployment that used the team's version.

**Cause.** Only names with another team's prefix were hidden.

**Fix.** Every deployment that a sentence names is hidden, unless it is the team's own.

**Test.** `test_a_team_is_told_of_no_deployment_but_its_own` in `tests/unit/controller/api/test_viewer.py`.

**Cost.** None.
