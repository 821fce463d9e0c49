# The console said that the release which was taking over was being replaced

**Found by** a model that tested the clients.

**How it showed.** In a trial on one machine, which shows no halt, the console said "replacing" of the good release.

**Cause.** The fix of `console_calls_the_good_release_outgoing.md` covered only trials that show as a halt.

**Fix.** It covers every trial in which the good release takes over.

**Test.** `test_nor_while_it_takes_over_in_a_trial_that_shows_no_halt` in `tests/unit/controller/api/test_summaries.py`.

**Cost.** None.

**Scripts.** `console_calls_a_takeover_a_roll`.
