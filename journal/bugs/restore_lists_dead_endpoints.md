# Just after a restore, `endpoints` lists the backup's replicas, or none

**Found by** a model that tested the clients. It is still open.

**How it showed.** After a backup, a roll and a restore on three machines, the reply was 200 with replicas that had ended, or with an empty list, for about 0.4 s.

**Cause.** The restored records are believed before their machines have reported, and today's replicas are listed only once they are adopted.

**Fix.** None. It was found too late for an attempt in code.

**Tried and dropped.** On paper, a mark that the restore sets and the leader clears once all replicas are adopted, with a 503 meanwhile.
A leader of 0.5.0 might never clear it, and one silent machine would refuse every router for 15 s.

**Test.** `test_no_list_is_given_before_todays_replicas_could_be_adopted` in `tests/api/test_unknown_endpoints.py`, as an expected failure.

**Scripts.** `restore_lists_dead_endpoints`, which still exits 1.
