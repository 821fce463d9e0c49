# A kubelet's restart during a burst of mounts left Pods with no check at their containers' starts

**Found by.** A model that tested Kubernetes, on a real kubelet.

**How it showed.** The kubelet was restarted while Pods that had waited for one fetch were being mounted. Up to 15 of 20 ran with no guard. After a write to the copy, a restarted container read wrong bytes, and its Pod stayed ready.

**Cause.** The call was cancelled after the agent had confirmed the mount and before the driver added the guard, a few turns of the event loop later. The mount and its note stayed, so neither the kubelet's next call nor the sweep added one.

**Fix.** The driver adds the guard in the same step that decides to keep the mount.

**Tried and dropped.** Nothing. Adding the guard at the kubelet's next call was considered, but it would depend on that call.

**Test.** `test_a_mount_that_stays_is_guarded_whenever_its_call_is_cancelled` cancels the call at each turn of the event loop.

**Cost.** None.

**Scripts.** `kubelet_restart_leaves_pods_unguarded`.
