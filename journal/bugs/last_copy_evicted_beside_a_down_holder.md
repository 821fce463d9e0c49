# The real last copy was evicted unasked

**Found by** a model that tested the agent, and one that followed leads. Scripts: `last_copy_evicted_beside_a_down_holder`, `hung_holder_unguards_last_copy`, `relisted_damage_costs_the_sound_copy`.

**How it showed.** Two machines held a version whose file the origin had lost. One was down, hung or had a damaged copy. The other evicted its copy without asking anybody.

**Cause.** The planner named one holder that had to ask the origin, and chose it among all that were not declared dead. Every other holder relied on that advice.

**Fix.** Every eviction now waits for a confirmation of its own. The agent tells its controller, which asks other holders to vouch. A holder answers only after it has read from its disk, and drops any promise that it has itself asked of others, so no circle can form. Without such a holder the origin is read. Advice now only orders the victims. The holder that is asked first never gives way to the asker, and an agent waits longer for several holders than for one, so that a burst of evictions does not read the origin once for each machine.

**Test.** `tests/unit/policy/agent/test_last_copies.py`, `tests/system/origin/test_departures.py`, and the seeded `tests/agent/test_random_losses.py`. With the guard limited to the advised holder, all three seeded cases fail. Removing the rule against circles fails only `test_two_holders_do_not_rely_on_each_other`, not the seeded test.

**Cost.** Each eviction waits for a question through a controller. A holder that has not read its copy for six hours reads all of it first, and so does one whose version has no file under 1 MiB. Beside controllers of 0.5.0 only the origin can confirm, so an outage then holds up every eviction. Agents of 0.5.0 stay exposed.

**Not used.** Passing over silent holders in the planner would have missed the hung and the damaged one. Asking the origin before every eviction would stop all full disks during its outages.
