# A check of just over two minutes missed every call of the kubelet

**Found by.** A model that tested Kubernetes.

**How it showed.** Each call began the check anew, and each check ended in the pause after the call had timed out.

**Cause.** A check counts only for a mount that follows at once, and none was under way between calls.

**Fix.** When a caller hangs up, the agent goes on checking until the next call, if a check takes more than half as long as that
call did. One of them then ends during a call.

**Tried and dropped.** Letting a finished check count for the next call was rejected, since up to two minutes would then lie
between the check and the mount.

**Test.** `tests/contract/agent/test_pod_service.py`.

**Cost.** Such a Pod's copy is read for up to 130 s more after each call.

**Scripts.** `slow_check_never_meets_the_kubelet`.
