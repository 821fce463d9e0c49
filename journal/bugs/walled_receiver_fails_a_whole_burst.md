# One receiver behind a firewall failed the starts of a whole burst

**Found by** a model that tested [the fix for unreachable holders](fetch_never_tries_a_reachable_holder.md), which did not cause it.

**How it showed.** The origin was down. A receiver that could not dial the holders became the root of the tree, and machines that could reach them waited behind it until their starts failed, in 5 of 6 bursts.

**Cause.** A receiver waits on a source that gives a reason. The planner replaced a root that the origin failed only if it had no parent, and this one's parent was a holder.

**Fix.** The planner also moves a receiver to the back when the origin fails it and it gets nothing from its parent, unless the origin fails that parent too. Others then read the holders, and it reads from them.

**Tried and dropped.** Moving every receiver without a source was considered. All machines check a lost file for themselves, so all would be moved together and the root would stay.

**Test.** `test_nobody_is_left_waiting_behind_a_receiver_that_reaches_no_source` in `tests/unit/policy/fanout/test_unreachable_holders.py`. In the script's three forms all 54 starts then ran within 14 s, also the walled machine's.

**Cost.** Such a machine forwards nothing to the others for the rest of that burst. Nothing changes while the origin works.

**Scripts.** `walled_receiver_fails_a_whole_burst`, plain, with `--lost` and with `--together`.
