# A number beyond 64 bits made the scheduler fail on one leader after another

**Found by.** An independent test of teams and tokens, by a model.

**How it showed.** A Pod's `part` of 2^64 ended 17 terms in 25 s.

**Cause.** The number could not be encoded, which ended the term. The command had no answer, so it went to the next leader.

**Fix.** Every body and query is refused if no message could carry it. A command on which the scheduler fails is now answered with `internal`, so that it ends one term at most.

**Test.** `test_a_number_that_no_message_could_carry_is_refused` and `test_a_command_on_which_the_scheduler_fails_is_answered_and_so_not_sent_to_the_next_leader`.

**Cost.** None that is known.
