# `forget` gave up a base and a delta with no read of the origin

**Found by** an independent test of the fixes of last copies and purges, by a model.

**How it showed.** The version had rotted at the origin. `forget` succeeded, and the next start failed with `origin_changed`.

**Cause.** A version that a machine has as a base and deltas got only a look at the origin, and any other holder counted unread.

**Fix.** It gets the same check as a whole copy, in a guest site too, and a deadline begins that check unasked.

**Test.** `test_a_base_and_delta_go_only_once_the_version_has_been_read_elsewhere` in `tests/system/origin/test_departures.py`.

**Cost.** One whole read for each such version, by a holder or at the origin.

**Scripts.** `forget_only_looks_for_a_last_delta`
