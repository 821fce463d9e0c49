# `forget` gave up a copy that a cut-off machine could not report

**Found by** an independent test of copies and custody, by a model.

**How it showed.** A fetch ended during a cut, the origin lost the file, and `forget` succeeded.

**Cause.** A silent machine's last inventory was taken for all that it had.

**Fix.** A machine that is not heard may hold any version. So each version that no staying machine has is looked for at the origin. A guest goes by known damage alone.

**Test.** `test_a_machine_that_is_not_heard_may_have_fetched_whatever_the_origin_has_lost` in `tests/system/origin/test_departures.py`.

**Cost.** One look for each such version. If any is lost, or the origin is away, a silent machine needs `declare-dead` first.

**Scripts.** `forget_skips_a_fetch_that_finished_unheard`
