# `rollback` went back two releases if the deployment was short of its count

**Found by** an independent test of the scheduler, by a model.

**How it showed.** With room for four of five replicas, v1, v2 and v3 each served alone in turn. `rollback` went to v1.

**Cause.** As for [a halt](halt_goes_back_two_releases.md), v2 was recorded as never having served.

**Fix.** The same as for the halt.

**Test.** `test_a_release_serves_although_the_fleet_has_no_room_for_its_count` in `tests/unit/policy/scheduler/test_release_that_served.py`.

**Cost.** None.

**Scripts.** `rollback_skips_the_release_that_served`.
