# A Pod's start showed one team another's version

**Found by** a model, in reviewing the fix of [order_of_volumes_defeats_a_quota](order_of_volumes_defeats_a_quota.md).

**How it showed.** A Pod with two teams' versions belonged to the first, whose token could read the second's name in its start.

**Cause.** A start had one team, and all of it was shown to that team.

**Fix.** Such a Pod counts against both quotas, and is shown to neither team.

**Test.** `test_a_pod_of_two_teams_shows_neither_the_others_version` in `tests/unit/policy/scheduler/test_pods.py`.

**Cost.** Only a token of the fleet can see which Pod uses that part of a quota.
