# A restore preempted servers for the backup's count

**Found by** an independent test of restores, by a model.

**How it showed.** A deployment had been scaled to 0 since the backup, and preemptible starts had its GPUs. The restore stopped them.

**Cause.** Replicas that were started on the backup's word could preempt.

**Fix.** They take only free GPUs, until a machine or a write confirms the count.

**Test.** `test_nothing_is_preempted_for_the_backups_count` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** A deployment that has lost all its replicas may wait for room until it is set again.

**Scripts.** `restore_preempts_for_a_count_of_the_past`.
