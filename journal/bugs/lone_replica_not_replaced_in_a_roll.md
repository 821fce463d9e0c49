# A replica that was lost in a roll was not replaced

**Found by** a model that tested deployments.

**How it showed.** A lone replica crashed while its successor loaded, and nothing served 70 s later. With three replicas the same followed a failover, or a second release.

**Cause.** Loading replicas were taken to meet the count. The number of old replicas to keep was only in the leader's memory, and began again from those alive.

**Fix.** That number is committed as the deployment's `standing`. Until a replica of the new release is running and healthy, losses are replaced first. A second release leaves such a replacement loading if there is room for both, and loading replicas give way if a scale-down has left it no place under `max_surge`.

**Test.** `test_a_replica_that_is_lost_in_a_roll_is_replaced_with_the_good_release`, `test_loading_replicas_leave_a_place_for_a_stand_in_after_a_scale_down` in `tests/unit/policy/scheduler/test_small_deployments.py`. The simulation in `tests/support/simulation/small_rolls.py` also finds it in the earlier code.

**Cost.** A new optional field. On a full fleet, the room of a lost old replica now goes to the old release, so it no longer moves a waiting roll on.

**Tried.** The first form of the fix also made replicas give way after a restore, so a backup from the middle of a roll could stop servers as they were adopted. Its author found that by reading; `test_a_backup_from_the_middle_of_a_roll_stops_no_replica_that_is_being_adopted` shows it. A restored deployment is now left out.

**Scripts.** `lone_replica_not_replaced_in_a_roll`, `failover_forgets_a_lost_replica`
