# A deployment without replicas accepted more attachments than a server takes

**Found by.** An independent test of the catalog's limits, by a model.

**How it showed.** 3,000 were accepted at a count of 0, and 2,000 then found no room.

**Cause.** Only what launched replicas held was counted.

**Fix.** What has been asked of a target must also fit its count. At a count of 0, those for every replica must fit one server. The first fix also refused those that a later count could spread, which a rerun of `new_deployment_gets_the_deleted_ones_adapters` showed. That is checked too when an attachment is to go on more replicas.

**Test.** `test_a_deployment_without_replicas_takes_no_more_than_a_server_could`.

**Cost.** Raise the count before you attach more than one server takes.
