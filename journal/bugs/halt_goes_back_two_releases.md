# A halt went back two releases if the deployment was short of its count

**Found by** an independent test of the scheduler, by a model.

**How it showed.** A deployment wanted five replicas and had room for four. It served v1, and then v2 alone. When a bad v3 halted, the sound v2 replicas were replaced with v1.

**Cause.** A release became the good one only at the full count.

**Fix.** It becomes the good one once it serves alone on all the replicas that there is room for. It also does if it serves alone at the moment when the next release is set, which covers a count that keeps rising and a replica that is slow to load.

**Test.** `test_a_release_serves_although_the_fleet_has_no_room_for_its_count` in `tests/unit/policy/scheduler/test_release_that_served.py`.

**Cost.** None.

**Scripts.** `halt_goes_back_two_releases`.
