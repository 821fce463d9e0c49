# In a new cluster, setting a count emptied a deployment's endpoints

**Found by** a model that followed the manual's recovery.

**How it showed.** After a restore into a new cluster the endpoints got 503, as they should. After the next `PATCH` of the count they got 200 and an empty list, while both replicas answered on machines that had yet to enrol.

**Cause.** Unknown replicas were allowed for only until the deployment was next written.

**Fix.** While any machine has yet to enrol, a deployment with no replica that is known to run gets the 503, unless its count has been set to 0 since.

**Test.** `test_setting_a_count_does_not_make_the_replicas_known` in `tests/unit/controller/api/test_unknown_endpoints.py`.

**Cost.** In that time a new deployment gets 503 too, and not an empty list, until its first replica runs.

**Scripts.** `scaling_in_a_new_cluster_empties_the_endpoints`
