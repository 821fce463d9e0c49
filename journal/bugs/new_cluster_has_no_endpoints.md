# After a restore into a new cluster, routers were told that no replica ran

**Found by** a model that tested the fixes to the restore, as a lead.

**How it showed.** Until a machine had enrolled again, its replicas were left out of the endpoints, although they ran on. A deployment that was made since the backup gave 404.

**Cause.** Such a machine is silent, and the endpoints took that for trouble of its servers.

**Fix.** While most of a deployment's running replicas are on machines that have no key, its endpoints get a 503 that names one and says what to do. So do those of an unknown deployment while most machines have no key.

**Test.** `test_routers_are_not_told_that_replicas_are_gone_while_their_machines_must_enrol_again` in `tests/system/catalog/test_restoring.py`.

**Cost.** A router that starts in that time gets no list. Once half of the replicas are back, the list has only those.

**Considered.** Listing the backup's replicas. They may have ended since, and another model's server may have their port.

**Scripts.** None; the tests show it.
