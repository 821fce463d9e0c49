# After a promotion, the configured origin is ignored

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** `checks_itself = "false"` in a node's configuration had no effect on a promoted mirror, and its address and options could never be changed.
- **Cause:** the mirror's record replaced the configured access at every start, even if that named the same store.
- **Fix:** the configuration counts once it names the promoted store: by the same URL, endpoint, region and account, or by the option `promoted_from`. It cannot always count, since nodes would then go back to the old origin. A mark in the store could not tell either, since a provider's replication copies marks.
- **Test:** `test_the_configuration_counts_only_if_it_names_the_promoted_store`, in `tests/unit/origin/test_replaced_stores.py`.
