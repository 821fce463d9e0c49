# The room that a roll freed went to another deployment

**Found by** a model that tested deployments.

**How it showed.** On a full fleet a roll stopped a replica for room, and a waiting deployment took that room for good. It happened when the machine was held back, when a worker exited slowly, and after a failover. Slow workers also broke `max_surge` and ended `--wait` early.

**Cause.** The reservation was only in the leader's memory, lasted only while the stopping replica had no reason, and lost against a machine that was held back.

**Fix.** A deployment that lacks replicas and room claims what its stopping replicas free (`policy/scheduler/deployments/room.py`). This follows from the records, so a new leader or release finds the same claims. A claim is counted in replicas and outranks a hold or another claim by that many, so two rolls can clear one machine. Only a silent or stuck replica is left out of `max_surge` and of `settled`, by one rule in `census.py`.

**Test.** `test_a_waiting_deployment_gets_none_of_the_room_that_a_roll_frees`, `test_two_rolls_that_clear_one_machine_each_keep_their_room`, `test_replicas_whose_workers_end_slowly_count_against_the_surge_and_are_waited_for` in `tests/unit/policy/scheduler/test_small_deployments.py`. The simulation in `tests/support/simulation/small_rolls.py` also finds it in the earlier code.

**Cost.** Rolls and `--wait` now wait for slow workers. On a full fleet a machine is also closed to others while a replica that was stopped by hand drains there.

**Scripts.** `held_back_machine_robs_a_roll`, `slow_workers_lose_a_rolls_room`, `failover_gives_away_a_rolls_room`
