# In a new cluster, `endpoints` said 404 for a deployment on machines that enrolled after the backup

**Found by** a model that tested the catalog.

**How it showed.** A machine joined after the backup, and a deployment was made on it. In a new cluster, once the backup's machines had enrolled again, `endpoints` answered 404 while the servers ran.

**Cause.** The check for machines that have yet to enrol again went through the machines' records, and such a machine has only an enrolment.

**Fix.** When no replica is known to run, those enrolments count too, so the answer is 503 with the cause `awaiting_enrolment`.

**Not changed.** A deployment of the backup that has moved to such a machine gets replacements on the others after 15 s, and `endpoints` then lists those.

**Test.** `test_a_machine_that_enrolled_after_a_lost_clusters_backup_may_have_the_replicas` in `tests/unit/controller/api/test_unknown_endpoints.py`.

**Cost.** Until each such machine has enrolled or is forgotten, a name that no deployment has gets a 503 in place of a 404.

**Scripts.** `later_machines_empty_the_endpoints`.
