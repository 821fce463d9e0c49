# A revoked token read `/metrics` on a controller that was cut off

**Found by** an independent test of teams, by a model. Script: `revoked_token_reads_metrics`.

**How it showed.** The token got 503 for all else there, and 200 for `/metrics`.

**Cause.** Named tokens were not confirmed for metrics, so that monitoring would outlast an outage.

**Fix.** They are confirmed for every call. The shipped scrape jobs use the `metrics` token of `tokens.toml`, which needs no catalog.

**Test.** `test_a_controller_that_is_cut_off_serves_a_named_token_nothing` in `tests/system/api/test_named_tokens.py`.

**Cost.** A Prometheus that was given a named token gets 503 while the catalog is away.
