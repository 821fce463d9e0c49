# A machine that returned from the dead after a restore took a team over its quota

**Found by** a model that tested restores.

**How it showed.** Its servers were adopted although the team had used their share since.

**Cause.** Quotas stop counting a dead machine, but a restored catalog could not mark as lost the servers that it did not know.

**Fix.** Such a machine is marked. Each of its servers is [adopted if it fits, and is otherwise lost](../quotas-after-a-restore.md).

**Test.** The last four tests in `tests/simulation/scheduler/test_restored_quotas.py`.

**Cost.** A server can be stopped that nobody asked to stop, as at any return from the dead. Pods are adopted all the same.
