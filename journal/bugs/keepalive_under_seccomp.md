# The chart's seccomp profile kept a controller from shortening etcd's keepalive

**Found by.** A model that read the manual for admitted faults.

**How it showed.** The manual admitted that a controller in a Pod could stay out for up to two minutes after a partition.

**Cause.** The runtime's default profile allows `pidfd_getfd` only to containers that have `SYS_PTRACE`.

**Fix.** The chart adds that capability. The controller does not run as root, so its effective set stays empty.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_the_seccomp_profile_lets_a_controller_shorten_its_etcds_keepalive` in `tests/system/kubernetes/test_controller_pods.py`,
on containerd. It shows that the call works under the profile. No partition between Pods was run.

**Cost.** The profile now also allows tracing among the container's own processes.

**Scripts.** None.
