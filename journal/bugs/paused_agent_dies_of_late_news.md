# An agent that was paused while it confirmed an eviction crashed

**Found by** a model that tested a machine's store. Script: `paused_agent_dies_of_late_news`.

**How it showed.** An agent was paused for over 3 s while a question about a copy was out, and no eviction waited for it any more. About every second time it exited with a `KeyError`.

**Cause.** After a pause, `Confirmations.confirm` cancelled the question and answered at once. The task that reads the origin was cancelled only a turn later, and meanwhile reported progress on a question that was gone.

**Fix.** The answer is given only once the question's task has ended, so no news follows it.

**Test.** `test_no_news_follows_the_answer_of_an_agent_that_was_paused` in `tests/unit/agent/test_confirming.py`.

**Cost.** None.
