# Another site's word outranked damage that the agent had found

**Found by** reading. Release 0.8.0 asked no other site about a file that a check had found lost.

**How it showed.** An agent found a file rotten in the store, and kept its last copy. If the store was then away, slow to hash or had to be read whole, the next check asked another site. Until the damage had reached a catalog, that site vouched, and the copy went.

**Cause.** What the agent had found only turned later looks into reads. It did not bar other sites, and nor did damage that a fetch had met, or that lay in one store while the other was away. A look that had begun before another check found the damage also erased that finding.

**Fix.** Every finding bars other sites' word for that file, also if it comes while they are being asked. Only a read of the stores that began after the finding lifts that.

**Test.** Three tests in `tests/unit/agent/test_confirming.py`, whose nine cases each failed before.

**Cost.** While the store is away, such a copy stays even if the store has been mended meanwhile.
