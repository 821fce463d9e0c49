# A deleted deployment's server got the traffic of a new one of that name

**Found by** an independent test of restores, by a model.

**How it showed.** After a restore with one machine cut off, `chat` was deleted and made again with another model. When the cut healed, the old server was listed among its endpoints.

**Cause.** The note of a deletion counted only while no deployment had the name.

**Fix.** Each start carries its deployment's id, and a deletion leaves a tombstone that covers all earlier ids of the name. A server that it covers is drained, and is never the namesake's.

**Test.** `test_a_deleted_deployments_server_is_not_adopted_by_its_namesake` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** About 25 bytes in each replica's record.

**Scripts.** `deleted_deployments_server_is_adopted`.
