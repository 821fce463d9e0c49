# A paused agent evicted on an old word

**Found by** a model that tested the agent.

**How it showed.** An agent asked in order to evict, and was paused. The holder vouched, and was then lost with its disk. After 40 s the agent read that answer, and deleted the only good copy.

**Cause.** A confirmation's 10 s began when the agent handled it.

**Fix.** While a question is out, the agent looks at its clock each second. If it has stood still for 3 s, it drops the question and its answer, and asks again. That covers the origin's answer too.
A controller also checks, when a holder's word arrives, that the holder still answers and lists the copy, since the word may have been held up on its way.

**Tried and dropped.** Asking again whenever an answer took over 10 s would never end with a slow holder, which reads its copy again, or with a look at thousands of files.

**Test.** `test_a_word_that_has_waited_for_a_paused_agent_does_not_count` in `tests/unit/agent/test_confirming.py`, and `test_a_word_that_comes_late_counts_only_if_its_holder_still_does` in `tests/system/origin/test_departures.py`.

**Cost.** A pause can cost a holder's read. A shorter pause adds to the 10 s, and so does one between the decision and the deletion.

**Scripts.** `paused_agent_evicts_on_an_old_word`.
