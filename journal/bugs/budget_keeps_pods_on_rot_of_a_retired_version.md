# A budget kept Pods on wrong bytes if their version was retired

**Found by.** A model that tested the fix of `budget_broken_for_a_successor_that_cannot_start`, which caused it.

**How it showed.** A retired version's copy rotted. One Pod was evicted, its successor was refused, and the other two went on serving wrong bytes.

**Cause.** That fix was meant for Pods with sound bytes on a replaced disk, and the gate controller could not tell the two kinds apart.

**Fix.** The agent reports the versions that its Pods use although their bytes are known to be wrong. For those, any successor that waits on that node without a start counts, as it did before.
The same tester found that this missed gated successors, which have no node. One that is refused as retired or not allowed now counts on every such node.

**Test.** `test_a_budget_does_not_keep_pods_on_wrong_bytes_for_a_successor_that_is_refused`, and the test after it.

**Cost.** Such a Deployment then serves nothing. If its successor fits on no node, the budget still keeps the Pods, which show `CopyDamaged`.

**Scripts.** `budget_keeps_pods_on_rot_of_a_retired_version`, `budget_keeps_gated_pods_on_rot_of_a_retired_version`.
