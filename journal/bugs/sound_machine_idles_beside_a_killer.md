# A deployment stayed on a machine that ended every server, while a sound one idled

**Found by** a model that tested deployments.

**How it showed.** Two replicas on a sound machine crashed once. Their replacements went to a machine that ended each server after 5 s. After 38 failures there, the sound machine had not been tried again.

**Cause.** Every machine with two failures was tried last alike, so the planner's tie chose the same one each time.

**Fix.** Such machines are let in by steps, those with the fewest failures first.

**Test.** `tests/unit/policy/scheduler/test_blame.py`.

**Cost.** A deployment that lacks room asks the planner once more for each distinct count of failures, of at most 32 machines.

**Scripts.** `sound_machine_idles_beside_a_killer`.
