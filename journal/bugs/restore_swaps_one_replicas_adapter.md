# A restore replaced one replica's adapter with another's

**Found by** an independent test of restores, by a model.

**How it showed.** Two replicas had been given different versions under one name, by their ids. After the restore both had the newer.

**Cause.** A reported load did not say whose attachment it was, so each became the deployment's.

**Fix.** The machine keeps each attachment's [wish](../deployments-identity-and-wishes.md), with its target. With no wish, a load of another version than the one found first becomes its replica's own.

**Test.** `test_each_replica_keeps_its_own` in `tests/simulation/scheduler/test_restored_attachments.py`.

**Cost.** See [the design](../deployments-identity-and-wishes.md#costs).

**Scripts.** `restore_swaps_one_replicas_adapter`.
