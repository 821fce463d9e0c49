# A new cluster overlooked a machine that was dead or unregistered at the backup

**Found by** a model that tested the operator's tools.

**How it showed.** Such a machine came up after the backup and ran a deployment. In a new cluster `status` did not ask for it to enrol again, and the deployment's endpoints were 404.

**Cause.** A machine without a key was awaited only if it had a live record, or had enrolled after the backup.

**Fix.** It is also awaited if the restore marked it as unheard and released its key. That ends when it enrols or is declared dead.

**Tried and dropped.** Nothing.

**Test.** `test_so_may_one_that_was_dead_or_had_yet_to_register_at_that_backup` in `tests/unit/controller/api/test_unknown_endpoints.py`.

**Cost.** After a takeover, each machine that was long gone but never forgotten needs a `declare-dead`. Until then a deployment with no replica that is known to run, and an unknown name, get 503.

**Scripts.** `new_cluster_overlooks_a_machine_without_record`
