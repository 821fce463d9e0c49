# A restore started the backup's release above the count

**Found by** a model that tested the clients.

**How it showed.** After a backup, a roll and a restore, a replica of the old release was started beside the new one's, and got traffic until the deployment was set.

**Cause.** The first machine to report ended the backup's replica, which was replaced before the machine with today's replica had reported. A restored deployment stops nothing.

**Fix.** A restored deployment gets no pass until every machine that is not dead has reported, and its replicas in those reports are adopted. It waits as long as for a replica on a silent machine, which is 15 s.

**Still open.** A machine that reports later than that, as one that must enrol again may, finds its replica replaced with the backup's release. Nothing tells it from a machine that is lost.

**Test.** `tests/unit/policy/scheduler/test_restored_deployments.py`, with an expected failure for the late machine.

**Cost.** While a machine is silent, a restored deployment replaces nothing and shows no new reason for 15 s.

**Scripts.** `restore_starts_the_backups_release`.
