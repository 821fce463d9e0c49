# A deployment that lacked room said nothing, and lost its turn

**Found by** a model that checked its record of clients' requests, and by one that tested deployments.

**How it showed.** A queued replica lost its machine to a drain, and the deployment showed no reason while later starts took each freed GPU. A later start also got an uncordoned machine first. After a rollback, the reason never told of a lack of room.

**Cause.** The stranded replica still counted. Only the end of a start was taken to free room. A rollback's reason hid every other.

**Fix.** A queued replica with no machine, or on one that has been silent for 15 s, is stopped and asked for again. Any rise in a machine's free GPUs gives waiting deployments their turn, and a new leader learns from their reasons which ones wait. A rollback is kept in a field of its own, and the reason adds the present trouble to it.

**Test.** `test_a_replica_that_loses_its_machine_while_queued_gives_a_reason_and_keeps_its_turn`, `test_a_waiting_deployment_gets_an_uncordoned_machine_before_a_later_start`, `test_a_deployment_that_was_rolled_back_also_says_that_it_lacks_room` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** A new optional field. A stranded replica ends as `stopped`.

**Scripts.** `stranded_replica_has_no_reason`, `uncordon_lets_start_pass_deployment`, `rolled_back_deployment_hides_no_room`
