# A start was told `origin_unavailable` during a long look at a well origin

**Found by** a model that tested the core. Script: `well_origin_is_called_unavailable`.

**How it showed.** The only copy of a version of 2,000 files had to go. For 10 s the start blamed an origin that answered every request.

**Cause.** The first look sent no news, and a question with no news for 2 s counts as the origin's trouble.

**Fix.** Each file that is looked at counts as progress.

**Test.** `test_a_long_first_look_at_an_origin_that_answers_is_progress` in `tests/unit/agent/test_confirming.py`.

**Cost.** None. A controller that takes over 1.5 s to say which files are needed can still cause that reason for a moment.
