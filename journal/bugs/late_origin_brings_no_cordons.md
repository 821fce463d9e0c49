# A restore while the origin was away lost the cordons, and cut a deleted deployment's drain short

**Found by** a model that tested restores. Both were known issues of 0.8.0.

**Cause.** Cordons were applied only as the generation was founded, from the facts at hand. A machine's copy of a deleted deployment was ignored whole, so the backup's replicas drained for the backup's period.

**Fix.** The cordons are repeated once the origin has answered, before anything new may start. A deleted deployment's record takes a longer drain period from its machines.

**Test.** The story `a_cordon_outlasts_a_restore_onto_empty_disks_while_the_origin_is_away`, and `test_a_deleted_deployment_keeps_a_drain_period_that_was_raised_since_the_backup`.
The story used to expect the cordon while the origin was still away, when nothing knows of it. It now expects that nothing starts until then, and the cordon from the first moment at which something can.

**Cost.** A machine is cordoned again if the origin had missed its uncordon.
