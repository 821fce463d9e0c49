# A late spare replaced its site's entrance

**Found by** a trace of eight live sites with full disks.

**How it showed.** Two sites took 1.65 floors and 1.45 copies, and so held up those below them.

**Cause.** The entrance also fed other sites, so a spare that was catching up got only half of its link. The entrance was blamed as a slow sender just before its end, and the spare, which lacked half of the version, took its place.

**Fix.** While a site feeds others, a slot that also serves a later tier is not blamed for what a spare gets, nor for giving a start half of what enters.

**Test.** `test_a_late_machine_does_not_replace_an_entrance_that_also_feeds_other_sites` in `tests/simulation/fanout/test_fanout.py`.
