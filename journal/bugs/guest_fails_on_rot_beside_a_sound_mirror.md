# A guest's start fails on rot at the origin, beside a sound mirror

- **Found by:** an independent test of sites, by a model.
- **How it showed:** a gateway read a rotten file for a guest, whose start failed after 20 s.
- **Cause:** the gateway passed on that the chunk was wrong, asked no other store, and told no controller.
- **Fix:** it doubts the chunk as a machine does, reads it again within the same visit, and reports the file.
- **Test:** `test_a_guest_is_fed_from_the_store_that_has_a_chunk_right` in `tests/contract/transfer/test_gateway.py`.
