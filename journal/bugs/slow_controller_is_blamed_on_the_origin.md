# A slow controller had a well origin called unavailable

**Found by** reading the journal, by a model.

**How it showed.** If a controller took 2 s to say which files of a victim are needed, the waiting start showed `origin_unavailable`.

**Cause.** The origin's time to answer was counted from before the controller was asked.

**Fix.** It counts from the last second in which the controller was still awaited.

**Test.** `test_a_controller_that_is_slow_to_answer_is_not_blamed_on_the_origin` in `tests/unit/agent/test_confirming.py`, and `test_the_origin_is_not_late_while_a_controller_keeps_its_question_back` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** None.
