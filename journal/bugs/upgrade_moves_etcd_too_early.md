# In an upgrade one controller moved to etcd 3.5 alone

**Found by** a model that tested the operator's tools.

**How it showed.** While an old controller was briefly down, an upgraded one took etcd 3.5. After a restart of all it founded the catalog, and the others could not join.

**Cause.** It asked only a majority whether they had 3.5.

**Fix.** The first to leave 3.4 must hear every controller. Replicas announce the series that they use, so that one with an empty disk, or one that is late, follows the rest without that.

**Test.** `test_the_first_to_leave_the_old_series_hears_all_five` in `tests/contract/catalog/test_programs.py`.

**Cost.** A new optional field in the replicas' news. A cluster stays on 3.4 while one of its controllers is down.

**Scripts.** `upgrade_moves_etcd_too_early`
