# A second restore in a new cluster, with the origin away, locked out every machine

**Found by** a model that tested the operator's tools.

**How it showed.** A new cluster had taken over from a lost one, and its machines had enrolled again. The same backup was restored once more while the origin was down. Every agent exited with `another machine is enrolled as m1`, and all starts became `lost`.

**Cause.** The note of the takeover, `keys_since`, is not in the catalog. So only the origin, the controller that took the first restore and the leader of its recovery had it. Any other took the backup's old keys for this cluster's.

**Fix.** The controllers tell each other that note with their replicas' news. Each keeps it in its `lasting.json`, and a restore also asks all that it hears.

**Tried and dropped.** The catalog's header, on paper. A controller that has just replaced another cannot read it while the catalog is closed, which is when restores happen.

**Test.** `test_any_controller_knows_of_a_takeover_without_the_origin` in `tests/api/test_taking_over.py`.

**Cost.** One optional field in the news.

**Scripts.** `second_restore_locks_out_the_fleet`
