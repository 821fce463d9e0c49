# A container with its own /etc/hosts was never checked again

The barrier that this entry describes has been [replaced](../container-starts.md), which also ended what it lists as open.

**Found by.** A model that tested the check before each container's start.

**How it showed.** Such a container restarted on a damaged copy, read wrong bytes and was not evicted.

**Cause.** The kubelet writes no `etc-hosts` for it, and that write was the driver's only sign of a start.

**Fix.** For every container the kubelet makes a file for the termination message. The driver looks at the time stamps of those folders once a second (`kubernetes/csi/sightings.py`),
and has the copies checked for any container but the one that it has just let go. The stamps that have passed are now also kept in memory, so a record that cannot be written costs no further checks.

**Test.** `test_a_container_with_its_own_etc_hosts_is_checked_after_its_start` on a real kubelet, and `test_a_container_that_was_not_held_is_noticed_once`.

**Cost.** One listing a second for each Pod, and a check after each such container's start.

**Second fix.** Such a container could still read damaged bytes until that check had ended. The termination file has a random name, so it cannot be leased, and the kubelet only logs a failure to make it.
So `spec_of` now refuses a Pod in which one container mounts both a copy and `/etc/hosts`, and names `hostAliases` (`test_no_container_with_its_own_etc_hosts_gets_a_copy`, on a real kubelet).
Only a gate and a new mount go through it, so a Pod that has its mounts keeps them and its pin, and is adopted as before.

**Its cost.** A Deployment with such a container, which ran under 0.5.0, gets no new Pod until its template is changed. Nor does such a Pod come back after its node's reboot.

**Still open.** A Pod that had its mounts before the upgrade, and an ephemeral container that is added later, are checked only after the start
(`test_no_ephemeral_container_with_its_own_etc_hosts_starts_unchecked`, an expected failure).

**Rejected on paper.** The kubelet's `makeMounts` opens no other file for writing. The runtime opens the container's log, but only once the container exists, so a hold that ran out would start it.
The volume's path could lead nowhere between starts, but then every restart would fail once, and a rollback would bar the Pod for good.

**Scripts.** None.
