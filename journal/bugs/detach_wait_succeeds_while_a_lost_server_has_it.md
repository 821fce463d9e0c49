# `detach --wait` succeeded while a lost server still served the adapter

**Found by** an independent test of the clients, by a model.

**How it showed.** A replica's machine was cut off until it counted as dead. The command then printed `detached`, and the server still had the adapter.

**Cause.** The wait counted only the live starts of a target that existed.

**Fix.** A lost start records which attachments it had, and shows them as `may_still_have` until its machine answers or an operator declares it dead. The wait fails on those, as `stop --wait` does, and outlasts the drain of a deleted deployment.

**Test.** The last two tests in `tests/system/e2e/test_attachments.py`.

**Cost.** The wait for a detach ends with two more reads.

**Scripts.** `detach_wait_succeeds_while_a_lost_server_has_it`
