# A holder that came back was never used

**Found by** a model that tested transfers. Script: `returning_holder_is_never_used`.

**How it showed.** After the only holder was paused for 4 s, fetches stayed on a slow origin.

**Cause.** A new holder changed the trees only if some receiver had been demoted.

**Fix.** The origin's readers are placed again when a holder comes.

**Test.** `test_the_origins_readers_are_given_a_holder_that_comes_back` in `tests/unit/transfer/test_hard_sources.py`.

**Cost.** None measured.
