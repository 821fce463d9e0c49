# A promoted mirror inherits the old origin's `checks_itself`

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** after a promotion from a store that checks itself to one that does not, a machine evicted a version's last copy with no read, beside a rotten file in the new origin.
- **Cause:** `Bucket.move_to` gave a live object another address. What had been learnt of the old store stayed: the cached `checks_itself`, and also the examiners' findings, the shelves of the register and the takeovers that had been noted there.
- **Fix:** a store's object never changes what it stands for. `Stores` builds a new origin at a promotion, and the objects that it replaces refuse writes. Whatever is cached is kept by the store's object.
- **Test:** `tests/unit/origin/test_replaced_stores.py`.
