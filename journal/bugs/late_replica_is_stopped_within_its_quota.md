# A late machine's replicas were stopped although they fitted the quota

**Found by** a model that checked the amended promise 9.3.

**How it showed.** After a restore, a machine returned from the dead with the only replicas of a deployment. All were stopped, and started again on the same GPUs.

**Cause.** The deployment was still charged for the replicas that it lacked or had just queued on those GPUs, and each one that was found was counted on top.

**Fix.** Of a replica's own deployment, only those that are placed count.

**Test.** `test_replicas_there_are_kept_as_far_as_their_deployment_has_a_share_for_them`.

**Cost.** None.
