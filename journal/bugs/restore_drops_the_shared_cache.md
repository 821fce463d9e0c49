# A restore dropped a deployment's shared cache

**Found by** an independent test of restores, by a model.

**How it showed.** A backup was restored at once, and the next replica compiled for itself.

**Cause.** A machine's wish replaced the backup's record, and the cache is no part of a wish.

**Fix.** The same deployment keeps the backup's cache, and its counts of activations.

**Test.** `test_a_deployment_keeps_the_shared_cache_that_its_backup_has` in `tests/unit/policy/test_restored_settings.py`.
