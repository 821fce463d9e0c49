# Many fetches at once read the origin twice

**Found by** a model that tested transfers. Script: `many_fetches_read_the_origin_twice`.

**How it showed.** With 40 cold versions on one machine, the origin sent 1.6 copies of each.

**Cause.** The end of a stripe's turn dropped all that it had read ahead.

**Fix.** It stops asking, and gives up its thread once the rest has come.

**Test.** `test_a_turn_ends_only_once_what_was_asked_of_the_origin_has_come` in `tests/unit/transfer/test_hard_sources.py`.

**Cost.** Turns on a slow origin are longer.
