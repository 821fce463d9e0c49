# `verify --signed-by` takes rot for a forgery

- **Found by:** an independent test of connectors, by a model.
- **How it showed:** after a flipped byte at the origin, it said that a file differs from its signature.
- **Cause:** it compared unchecked bytes with the signature first, and asked no other store.
- **Fix:** it reads through `read_right`, as `pull` and the bases of deltas do.
- **Test:** `test_rot_in_the_store_is_not_taken_for_a_forgery` in `tests/contract/publish/test_signatures.py`.
