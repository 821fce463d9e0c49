# In a new cluster, the endpoints were still empty if replicas had moved since the backup

**Found by** a model that tested the fixes to the restore.

**How it showed.** The replica's old machine had enrolled again and its new one had not, or the backup had the deployment at no replicas. The list was empty while the replica served.

**Cause.** [The first fix](new_cluster_has_no_endpoints.md) looked only at the machines of the replicas that the catalog knew.

**Fix.** A restored or unknown deployment with no running replica gets the 503 while any live machine has yet to enrol.

**Test.** `tests/unit/controller/api/test_unknown_endpoints.py`.

**Cost.** Until then a mistyped name gets 503 and not 404.

**Scripts.** `new_cluster_lists_no_endpoints_once_replicas_have_moved`
