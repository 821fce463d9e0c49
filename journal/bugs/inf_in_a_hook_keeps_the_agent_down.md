# A hook with the number `inf` kept the agent from starting again

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** The server ran, and each later agent exited with a `ValidationError`.

**Cause.** JSON wrote the number as `null` in the keeper's record, which then could not be decoded.

**Fix.** A hook's words are recorded as text. A server whose recorded hooks cannot be decoded is adopted without them.

**Test.** `test_a_number_that_json_lacks_reaches_the_hook_of_an_adopted_server`.

**Cost.** None.
