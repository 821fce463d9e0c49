# A restore with one controller out lost every server

**Found by** a model that tested the operator's tools.

**How it showed.** With one of three controllers unable to take the new copy, the other two turned every agent away. After `dead_after_s` all machines were declared dead.

**Cause.** `Health.tick` compared its revision with the peers' whatever their generation. A restore counts revisions from 1, so the controller that was out looked far ahead.

**Fix.** Positions are pairs of a generation and a revision, and only a peer's loaded mirror counts. The generation is the one that the peer's replica already announces, so no message changed.

**Test.** `test_an_image_is_behind_only_a_loaded_one_that_is_further_on` in `tests/unit/controller/test_generations.py`.

**Cost.** None. A controller of 0.5.0 still makes the old comparison.

**Scripts.** `restore_with_one_replica_out_loses_fleet`
