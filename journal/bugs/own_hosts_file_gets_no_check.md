# A container with its own /etc/hosts was never checked again

**Found by.** A model that tested the check before each container's start.

**How it showed.** Such a container restarted on a damaged copy, read wrong bytes and was not evicted.

**Cause.** The kubelet writes no `etc-hosts` for it, and that write was the driver's only sign of a start.

**Fix.** For every container the kubelet makes a file for the termination message. The driver looks at the time stamps of those folders once a second (`kubernetes/csi/sightings.py`),
and has the copies checked for any container but the one that it has just let go. The stamps that have passed are now also kept in memory, so a record that cannot be written costs no further checks.

**Test.** `test_a_container_with_its_own_etc_hosts_is_checked_after_its_start` on a real kubelet, and `test_a_container_that_was_not_held_is_noticed_once`.

**Cost.** One listing a second for each Pod, and a check after each such container's start.

**Still open.** It can read damaged bytes until the check has ended and the Pod is evicted (`test_no_container_with_its_own_etc_hosts_restarts_on_damaged_bytes`, an expected failure).
The termination file has a random name, so it cannot be leased, and the kubelet only logs a failure to make it.

**Tried and dropped.** `spec_of` refused a Pod in which one container mounts both a copy and `/etc/hosts`, and named `hostAliases`. That took six lines and worked on a real kubelet.
But a Deployment that ran under 0.5.0 could then make no new Pod after the upgrade, on sound copies, and programs that follow that release's manual must keep working.

**Rejected on paper.** The kubelet's `makeMounts` opens no other file for writing. The runtime opens the container's log, but only once the container exists, so a hold that ran out would start it.
The volume's path could lead nowhere between starts, but then every restart would fail once, and a rollback would bar the Pod for good.

**Scripts.** None.
