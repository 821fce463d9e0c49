# `attach --wait` never ended on a deployment whose servers kept failing

**Found by.** An independent test of everyday commands, by a model.

**How it showed.** It waited for a replica, under the code `no_capacity`, in an empty fleet.

**Cause.** An attachment's state ignored its deployment's reason.

**Fix.** With no replica, an attachment shows that reason. It is `failed` if the servers keep failing or can be placed nowhere, which ends every client's wait.

**Test.** `test_an_attachment_fails_while_its_deployment_can_have_no_replica`.

**Cost.** None.
