# A refused try with `--replicas 1` left the name on no replica

**Found by.** An independent test of everyday commands, by a model.

**How it showed.** Four replicas had served it, and 15 s later none did.

**Cause.** The chosen replica counted as ready because it had the old version, so the others gave theirs up at once.

**Fix.** No replica is surplus until the new version has loaded somewhere. Further tries go to a replica that has nothing to lose.

**Test.** `test_a_refused_try_on_a_few_replicas_costs_only_one_the_old_version`.

**Cost.** None.
