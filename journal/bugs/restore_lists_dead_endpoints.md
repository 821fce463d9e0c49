# Just after a restore, `endpoints` listed the backup's replicas, or none

**Found by** a model that tested the clients.

**How it showed.** After a backup, a roll and a restore on three machines, the reply was 200 with replicas that had ended, or with an empty list, for about 0.4 s.

**Cause.** The restored records were believed before their machines had reported, and today's replicas are listed only once they are adopted.

**Fix.** A restore marks each deployment with its time. The leader clears the mark at its first pass, which [waits for the reports](restore_starts_the_backups_release.md). Until then `endpoints` answers 503,
so routers keep their lists. A leader of 0.5.0 may never clear the mark, so it counts for 30 s at most.

**Still open.** A deployment that the backup lacks has no mark. It gets a 404 and then the replicas that have been adopted so far, all of which are alive.

**Test.** `test_no_list_is_given_before_todays_replicas_could_be_adopted` in `tests/unit/controller/api/test_unknown_endpoints.py`.

**Cost.** If a machine is silent at a restore, routers get no new list for 15 s. A deployment's record has one more optional field.

**Scripts.** `restore_lists_dead_endpoints`.
