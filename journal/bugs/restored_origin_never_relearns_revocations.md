# An origin that was put back from its backup never learnt the revocations again

**Found by** an independent test of the operator's tools, by a model. Script: `restored_origin_never_relearns_revocations`.

**How it showed.** Long after that, a controller lost its folder. The restore revived a revoked token and a retired version.

**Cause.** A controller wrote its list only at its start and when the list changed.

**Fix.** The leader lists its folder every 5 s, and writes the list again if the keys differ. A guest's leader sends its list every 30 s.

**Test.** `an_origin_that_is_set_back_learns_the_revocations_again` in `tests/simulation/test_fleet_stories.py`.

**Cost.** One small listing every 5 s for each cluster.
