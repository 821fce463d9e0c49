# `status` named the sound machines when one link dropped large packets

**Found by** a model that put release 0.8.0 behind the faults of real buckets and networks.

**How it showed.** The notice said that peers could not reach m2 and m3, which ran their servers. It never named m1, whose link was at fault.

**Cause.** It named the target of any failure, and left out who had reported it.

**Fix.** Each failure is put down to the end that fails with more machines. If that is the reporter, or the two are level, the notice names both ends.

**Test.** `test_it_is_put_down_to_the_end_that_fails_with_more_machines` in `tests/unit/policy/test_reachability.py`.

**Cost.** None.

**Scripts.** `black_hole_is_blamed_on_sound_peers`.
