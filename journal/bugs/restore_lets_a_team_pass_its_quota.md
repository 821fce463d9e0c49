# After a restore, a gated Pod took its team past its quota

**Found by** an independent test of Pods, by a model.

**How it showed.** A Pod that had waited for its quota got in after a restore, and its team then had 4 GPUs of 2. It was seen once. A simulated machine that reports late shows it every time, also for plain starts and new deployments.

**Cause.** A quota counted only the starts on record, and a restored catalog lacks those that began after the backup until their machines have reported.

**Fix.** A restore marks each machine as uncounted, until all the servers in one of its reports are on record or it is dead. Meanwhile its GPUs count against every quota. See [Quotas after a restore](../quotas-after-a-restore.md).

**Test.** `tests/simulation/scheduler/test_restored_quotas.py`.

**Cost.** After a restore, a team that is near its quota cannot grow while a machine is silent. Replacements and rolls do not wait.
