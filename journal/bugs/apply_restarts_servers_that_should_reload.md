# `apply` ignored `reload` if `gpus` was the default of one of two versions

**Found by** an independent test of the connectors, by a model.

**How it showed.** Only the version changed, and the servers were replaced. With no `gpus` and different defaults, a reload was asked for and refused.

**Cause.** Releases were compared after each version's defaults had been dropped.

**Fix.** They are compared with the defaults filled in, as the replicas get them.

**Test.** `test_reload_goes_by_the_gpus_that_the_replicas_get` in `tests/system/client/test_apply.py`.

**Scripts.** `apply_restarts_servers_that_should_reload`
