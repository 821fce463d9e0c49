# `kubectl describe` showed no reason for a gated Pod, and a false one after a reboot

**Found by.** A model that tested Kubernetes.

**How it showed.** It printed only that the condition was false. After a reboot without controllers, a Pod was told that it waited
for the disk.

**Cause.** `describe` does not print a condition's message. And the agent named no obstacle for a pin that it had inherited.

**Fix.** The gate controller writes events for Pods that wait over 2 s, and events name their Pod's API version. An inherited pin
waits for orders, and says so. The gate also checks a volume's attributes as the driver does.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_describe_shows_why_a_pod_is_gated` and `test_after_a_reboot_a_pod_is_told_that_it_waits_for_the_catalog`. The test
of writable volumes now reads only `describe`.

**Cost.** Up to one write to the API server every 5 s for each Pod that waits, eight at a time.

**Scripts.** `describe_hides_why_a_pod_is_gated`, `wrong_reason_after_reboot`.
