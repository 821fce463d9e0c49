# A halted bad release came back after a moment of silence, a cordon or a count of 0

**Found by** a model that tested the fix of `two_machines_kill_ready_servers.md`, which caused it.

**How it showed.** A deployment showed `halted` during its trial, and the good release served. Two machines were paused for 5 s, and the bad release replaced the healthy replicas.
`retire` also refused the bad version meanwhile.

**Cause.** A trial that could not go on cleared the release. That had been harmless while no halt was shown before the verdict.

**Fix.** A halt that has been shown is lifted only once every machine has ended the good release too, or is set aside. The trial waits for a silent machine. If it cannot go on
for another cause, the halt is final. The halted version may be retired, which makes it final too.

**Test.** `test_only_the_good_releases_failure_lifts_a_halt_that_has_been_shown` in `tests/policy/scheduler/test_taking_the_blame.py`.

**Cost.** Cordoning the broken machines during such a trial leaves a good release halted.

**Scripts.** `bad_release_returns_from_its_trial`.
