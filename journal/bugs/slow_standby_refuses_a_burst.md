# A standby that was slow to exit had a burst refused

**Found by** a model that tried standbys with a runtime whose container takes 5 s to go.

**How it showed.** Four starts of one GPU came a second apart, at a machine with one standby of four GPUs. The first killed the standby, and the other three were refused with `no_capacity`.

**Cause.** A second after the kill, the agent says that processes remain or that the daemon has yet to answer. The planner took either for a standby that will not die, and counted its GPUs as taken. The test servers exit at once, and engines on GPUs do not.
The agent also took the kill of a standby that was still starting for a failure on its compile cache, so the next server there got no inherited or shared one.

**Fix.** Only a process that outlives SIGKILL, or a daemon that fails, takes a standby's GPUs out of the free ones, and the agent waits 10 s longer before it says either of a standby. Starts that await such GPUs then move, also for a daemon. That costs them those 10 s where the standby really is stuck.
The kill counts against no cache, and is no longer logged as a warning.

**Tests.** Two in `tests/unit/policy/scheduler/test_giving_way.py`, and one each in `test_endings.py` and `test_inherited_caches.py` of `tests/contract/agent/`. Each fails without the fix.
