# A deployment made since the backup gave 404

**Found by** a model that tested the operator's tools.

**How it showed.** Its replicas were adopted, but its endpoints were not found and it could not be scaled.

**Cause.** Adoption wrote the starts and no deployment.

**Fix.** Adopting a replica of an unknown deployment makes one up, marked as restored, with the first replica's release. Its count follows the adopted replicas until it is next set.

**Test.** `test_a_deployment_that_was_made_since_the_backup_is_found_again` in `tests/system/catalog/test_restoring.py`.

**Cost.** A new optional field in `Deployment`. Its limits for a roll are the defaults, and if it was in a roll, its release may be either.

**Scripts.** `endpoints_404_after_restore`
