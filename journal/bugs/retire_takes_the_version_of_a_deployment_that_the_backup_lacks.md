# `retire` took the version of a deployment that the backup lacked

**Found by.** A reading of the code, by a model.

**How it showed.** It was not seen on real processes. In the simulation, an unforced `retire` succeeded while the deployment's only machine had not reported since a restore.

**Cause.** Only a deployment with a record could put the releases in doubt.

**Fix.** So does one that the lasting facts name, until it is found or deleted.

**Test.** `test_no_version_is_retired_while_a_deployment_that_the_backup_lacks_may_run_it_unheard` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** Until that machine reports or is declared dead, `retire` needs `--force`.
