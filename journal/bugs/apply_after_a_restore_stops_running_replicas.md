# `apply` after a restore set a running deployment's count to 0

**Found by** an independent test of restores and one of the connectors, by a model.

**How it showed.** A deployment was newer than the backup, and its machine had yet to report. `apply` of a file with no `replicas` created it at 0, and its three servers were stopped once they were found.

**Cause.** The API needed a count for a new deployment, so `apply` made one up, and a count that a write names outranks the machines'. The list of deployments did not say that it might lack some.

**Fix.** With `If-Match: absent` a deployment is made with no count, and takes the one that its machines report. The list says `incomplete` until every machine is heard or declared dead, and `export` refuses it. Each write to a deployment is conditional on what the plan showed.

**Test.** `test_a_count_that_the_file_lacks_comes_from_a_machine_that_reports_late` in `tests/system/client/test_apply.py`. `test_a_deployment_that_is_made_again_with_no_count_keeps_its_replicas` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** `export` is unavailable after a restore while a machine is unheard.

**Scripts.** `apply_after_a_restore_stops_running_replicas`, `apply_after_a_restore_stops_every_replica`
