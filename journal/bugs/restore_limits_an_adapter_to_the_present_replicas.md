# A restore limited an adapter to the present replicas

**Found by** an independent test of restores, by a model.

**How it showed.** An adapter for all replicas came back with `replicas = 1`, so further replicas lacked it.

**Cause.** An agent gave a request back only for servers that its orders named, and the restored catalog lacked this one.

**Fix.** All that a server has counts as unordered while the orders omit that server.

**Test.** `test_an_adapter_for_all_replicas_stays_so_if_the_backup_lacks_its_server` in `tests/unit/policy/test_restored_settings.py`.
