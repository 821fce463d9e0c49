# After an agent's restart, a budget kept a Pod whose files had been deleted

**Found by.** A model that tested agents, on a real kubelet.

**How it showed.** A retired version's folder was deleted under two Pods with a budget, and the agent restarted. One Pod was evicted, and the other stayed ready on an empty folder.

**Cause.** The new agent took any absent folder for one on a replaced disk, whose bytes may be sound (`agent_restart_after_a_swap_breaks_the_budget`).

**Fix.** The kernel's mount table marks a mount whose folder was deleted. The agent looks for such mounts of its own store when it starts, and reports those Pods' versions as having wrong bytes.

**Tried and dropped.** Entering the version in the store's account again. That alone did not count as wrong bytes, and the store needs no change.

**Test.** `test_a_pod_whose_folder_was_deleted_has_wrong_bytes_after_a_restart`, and `test_mounts_are_found_in_other_namespaces_also_of_a_part_of_a_copy` with real mounts.

**Cost.** One more scan of the mount tables when a node's agent starts. If the Pod's pin file was deleted too, the budget still keeps it.

**Scripts.** `restart_keeps_a_pod_whose_files_are_gone`.
