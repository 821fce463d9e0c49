# The console left out the progress of replicas in other sites

**Found by** a model that used the console in a browser.

**How it showed.** A burst over three sites showed 23% for 68%, and 17 s left for 47. With all replicas elsewhere it showed 0% throughout.

**Cause.** The snapshot read only this site's starts and reports.

**Fix.** It asks the other sites about waiting replicas, as the list of starts does, and says how many wait elsewhere. A site that does not answer gives no estimate.

**Test.** `test_replicas_in_other_sites_count_as_their_starts_say` in `tests/system/console/test_progress.py`.

**Cost.** While a console is open, one question for each snapshot to each site in which replicas wait. A site that has just been cut off delays snapshots by 1.5 s, until it is marked as unreachable.
