# `retire` blamed the catalog for an origin that was away

**Found by.** An independent test of hooks, by a model.

**How it showed.** With every controller well and the origin paused, `retire` got `catalog_unavailable`.

**Cause.** The acknowledgement [rightly waits for the origin](../revocations-that-last.md), but its refusal had the wrong code.

**Fix.** It is `origin_unavailable`, with the same status and cause.

**Test.** `an_origin_that_is_away_is_not_blamed_on_the_catalog` in `tests/support/simulation/fleet_stories.py`.

**Cost.** None.
