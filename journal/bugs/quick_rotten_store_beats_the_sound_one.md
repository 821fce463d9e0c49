# A quick store with one wrong byte beats a slow, sound one

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** a start failed with `origin_changed` although the origin was intact, once it took over 0.3 s for a range.
- **Cause:** the rotten store was tried last, but still raced the slow one, won, and gave the same wrong chunk.
- **Fix:** a chunk that came wrong is [checked store by store](../one-reader-of-the-stores.md). A store that has a file wrong is no rival for it.
- **Test:** `test_a_quick_rotten_store_does_not_beat_a_slow_sound_one` in `tests/contract/transfer/test_failover.py`.
