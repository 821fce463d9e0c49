# Rot in a mirror is blamed on an origin that is only down

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** a start failed at once with `origin_changed`, and `status` advised a purge.
- **Cause:** only a missing file went through the rule that every store must agree. Wrong bytes were always the origin's.
- **Fix:** wrong bytes are a failure of the store that sent them, under the same rule. The start waits with `origin_unavailable`.
- **Test:** `test_rot_in_a_mirror_is_not_blamed_on_an_origin_that_is_away` in `tests/contract/transfer/test_failover.py`.
