# `forget` did not read the origin for what a silent machine may have fetched

**Found by** reading the code, by a model.

**How it showed.** With a file rotten at the origin, a silent machine that may have held the last sound copy was forgotten. In a guest the same happened if the file was missing.

**Cause.** Versions beyond the machine's last list got only a look at the origin, and in a guest nothing.

**Fix.** They get the same check as a listed last copy: a whole read, which a trusted site makes for a guest.

**Test.** `test_the_origin_is_read_for_what_a_silent_machine_may_have_fetched` and the test after it, in `tests/system/origin/test_departures.py`.

**Cost.** To forget a silent machine, every version that no other machine holds is read at the origin. `declare-dead` still gives it up at once.
