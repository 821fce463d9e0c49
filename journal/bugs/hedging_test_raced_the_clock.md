# A test of repeated requests failed now and then

**Found by.** The project's own suite, in one full run.

**How it showed.** `test_repeats_that_lose_stop_as_on_a_link_whose_queue_makes_answers_late` counted 2 MiB of repeats in its first round and 14 MiB in its second, where it expects none.

**Cause.** The test ran on the real clock. If its process pauses between 0.1 s and 0.2 s, the answers come before the repeats are sent, so nothing is learnt from them.
A forced pause gives the same 16 MiB in all. The product was right.

**Fix.** The test runs on the simulation's fake clock, with the same load and assertion. It still fails if patience may not grow.

**Tried and dropped.** Nothing.

**Test.** `tests/unit/origin/test_hedging.py`.

**Cost.** None.

**Scripts.** None.
