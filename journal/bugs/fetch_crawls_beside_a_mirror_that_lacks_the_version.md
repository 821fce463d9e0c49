# A fetch crawls when the origin is silent and the first mirror lacks the version

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** 250 MB had not arrived after 15 s, although a second mirror had it.
- **Cause:** one store had the lead, and only that one could lose it. A race asked only the next store.
- **Fix:** the stores are ranked, the winner of a race passes the loser, and a race asks each other store in turn.
- **Test:** `test_a_silent_origin_is_left_although_the_first_mirror_lacks_the_file` in `tests/contract/transfer/test_failover.py`.
