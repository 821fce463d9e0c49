# A roll kept stopping healthy replicas for room that others then took

**Found by** two models that tested deployments.

**How it showed.** With `max_surge` 0, only one machine could take a new replica, and short starts came and went there. In 70 s, eight serving replicas were stopped and no new one began.

**Cause.** A replica was stopped whenever that machine was free, but nothing kept the machine during its drain.

**Fix.** The roll claims that room, and keeps the claim while it has no other.

**Test.** `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Cost.** That machine takes nobody else's starts for one drain.

**Scripts.** `roll_stops_replicas_for_room_that_it_never_gets`.
