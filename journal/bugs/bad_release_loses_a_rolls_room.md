# A roll lost its room when its first new server failed

**Found by** a model that tested the fixes to deployments.

**How it showed.** A roll freed a GPU on a machine that was held back for another deployment. The new server exited, and neither a second try nor the good release got that GPU. Nothing served, and nothing was rolled back.

**Cause.** The claim was used up by the new replica, and only stopping replicas gave rise to claims.

**Fix.** The room of a replica that fails during a roll is due to its deployment again.

**Test.** `test_a_roll_keeps_its_room_on_a_held_back_machine_when_a_new_server_fails` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** On a full fleet, the machine stays closed to others during the roll's pause, unless a stand-in takes the room. A failover in that pause forgets the claim.

**Scripts.** `bad_release_loses_a_rolls_room`
