# A peer that trickled just before the end held a fetch for two minutes

**Found by** a model that tested the agent. Script: `trickle_near_the_end_holds_a_fetch`.

**How it showed.** A peer sent 2.5 MB/s for five seconds, and then 3 kB/s for the last 600 kB. The start ran about 110 s later, although the origin was well.

**Cause.** A slow source was kept while it seemed to need under 4 s more, by an average that included the bytes from before the trickle.

**Fix.** It gets those 4 s once.

**Test.** `test_a_source_that_is_a_little_slow_and_trickles_just_before_the_end_is_left` in `tests/unit/transfer/test_stripe_machine.py`.

**Cost.** None is known.

A lead of the same tester held too, on the state machine. A frame says how long its sender has waited, no hash covers that, and one NaN there ended all judging of the source. A figure that makes no sense is now dropped
(`test_a_damaged_time_in_a_frame_excuses_no_slow_source`).
