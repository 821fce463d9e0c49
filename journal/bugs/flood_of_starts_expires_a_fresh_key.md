# One team's flood of starts expired everybody's keys

**Found by** an independent test of the catalog's limits, by a model. Script: `flood_of_starts_expires_a_fresh_key`.

**How it showed.** A team queued and cancelled 440,000 starts with 2 kB of params. Another caller's key, seven minutes old, got 410.

**Cause.** All ended starts were one series, whose oldest went once it took 1 GiB. The room for keys was likewise one.

**Fix.** Each team has its own series. Records of over a day go first, and then those of the team that has the most. A team gets only its share of the room for keys. See [the decision](../shares-of-limits.md).

**Test.** `tests/unit/controller/test_history.py`.

**Cost.** The team that floods still loses its own keys early. A leader of 0.7.0 does not expire the teams' series, so they wait for the next newer one.
