# A publish gave up on the origin before the promised 45 s

**Found by.** A model that tested the connectors.

**How it showed.** The origin was back after 35 s, and the publish had failed.

**Cause.** Refused connections used up the 25 retries before the time limit.

**Fix.** There are now more retries than fit in the limit.

**Test.** `tests/publish`, the last test.

**Cost.** None.

**Scripts.** `publish_gives_up_before_45_s`.
