# Two machines left each other a last copy, in turn and without end

**Found by** the simulator, on a new seed of `sites-burst`, once it charged for the origin's hashing.

**How it showed.** The leader and two machines never came to rest, and neither machine's victims went.

**Cause.** Each asked to give up a copy that both held, and so made the other's a last copy. Each then turned to other victims, and was made a custodian again of the one that it kept. That made the first choice the best again.

**Fix.** A victim that was found to be a last copy keeps that rank for 30 s. Counting only sound custodians as others was tried too. It asked for more proofs, and made four of twelve seeds slower and none faster.

**Test.** `test_two_machines_do_not_keep_leaving_each_other_a_last_copy` in `tests/simulation/workloads/test_costs.py`.
