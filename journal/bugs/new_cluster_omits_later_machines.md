# A new cluster said nothing of machines that had enrolled since the backup

**Found by** a model that tested the operator's tools.

**How it showed.** After a recovery into a new cluster, such a machine was turned away and its servers ran on. `status` named only the machines in the backup.

**Cause.** The list at the origin had its enrolment, but a takeover dropped every enrolment of the lost cluster.

**Fix.** They become `lost_keys` in the lasting facts. The founder gives each that the backup lacks an enrolment with no key, and `status` names those. The notice ends when the machine enrols again or is forgotten, which revokes the lost key so that a later restore does not bring the notice back.

**Tried and dropped.** Noting whom the controllers turn away, on paper. The agent does not trust the new authority, so it hangs up before it gives its name, and it may not even know the new addresses.

**Test.** `test_a_new_cluster_names_the_machines_that_enrolled_since_the_backup` in `tests/system/catalog/test_restoring.py`.

**Cost.** One optional field in an enrolment, and one in `lasting.json`. A machine is not named if the lost cluster never got its enrolment to the origin, which 0.5.0 did not do.

**Scripts.** None; the test runs the real programs.
