# A learner that could not catch up kept the others out

**Found by** a model that tested the catalog.

**How it showed.** One of five controllers was restarted behind a firewall. A sound one that was restarted next stayed `catching_up`, with no notice.

**Cause.** etcd allows one learner, and the stuck one gave up only after a minute that doubled each time.

**Fix.** A learner whose files and CPU time stand still for 10 s, or for 30 s before etcd has begun its log, says so, and gives its turn to any replica that waits. Replicas that have failed are invited last. There is no deadline for a learner that makes progress.

**Test.** `test_a_learner_that_is_stuck_does_not_keep_others_out` in `tests/contract/catalog/test_bad_disks.py`.

**Cost.** A stuck learner of 0.5.0 still holds the seat until its own limit.

**Scripts.** `stuck_learner_blocks_rejoins`
