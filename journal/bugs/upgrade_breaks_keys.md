# After the upgrade from 0.8.0, a retry under an earlier key got 409

**Found by** the fault suite for fleets, with `--upgrade-from`, before the release. 46 such retries got `key_conflict`.

**How it showed.** The message asks for a new key, so a caller that obeyed would have started its replicas twice. Deployments' writes and the shares of `--anywhere` were hit alike.

**Cause.** A key's record holds a hash of the encoded command. The encoder leaves out fields with their defaults, so new fields seemed free. But it sizes a struct's header by all its fields, and two new ones took `StartSpec` from 14 to 16, where that header grows.

**Fix.** The hash writes a spec's header in the short form. No other hashed struct has crossed that bound. A deployment's `etag` sorts its fields, which gives an exact header.

**Considered.** Sorting here too would change every hash. Keeping the spec at 15 fields would leave the trap for the next one.

**Test.** `tests/unit/controller/test_key_digests.py` has the hashes of 0.8.0, and `test_a_rolling_upgrade_and_an_old_backup` repeats a key after each controller.
