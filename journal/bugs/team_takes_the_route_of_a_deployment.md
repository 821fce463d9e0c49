# A team's deployment got the requests of another deployment

**Found by** a model that tried the bridge beside teams.

**How it showed.** Traefik prefers the longer prefix. So the team `search` could make `search/v1`, and get the requests for `/search/v1/completions` that were meant for an operator's deployment `search`.

**Fix.** Such a path has two meanings, and either choice shows somebody the other's prompts. So it gets 503 while both exist. The cost is that a deployment with a team's name blocks the stock routes of that team, and the team can block its paths.

**Test.** `test_a_path_that_two_deployments_could_mean_reaches_neither` in `tests/contract/bridge/test_discovery.py`.
