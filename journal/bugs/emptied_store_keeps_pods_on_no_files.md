# A budget kept Pods on an empty folder if the store was emptied under a running agent

**Found by.** A model that tested Kubernetes, on a real kubelet.

**How it showed.** A version with three replicas and a budget was retired, and `copies/` was deleted. One Pod was evicted, and two stayed ready with no files.

**Cause.** The survey of an emptied store forgets its damage, and the agent looked for mounts of deleted folders only when it started (`restart_keeps_a_pod_whose_files_are_gone`). So the Pods' bytes were not known to be wrong.

**Fix.** The agent also looks for them whenever a sweep finds a mount that shows none of the store's folders. That covers a Pod that was adopted without its pin file too, by reading; no test shows it.

**Tried and dropped.** Nothing.

**Test.** `test_a_pod_has_wrong_bytes_if_its_store_was_emptied_and_not_if_it_was_moved`, with real mounts.

**Cost.** One scan of the mount tables every 5 s, in the background, for as long as such a mount exists.

**Scripts.** `emptied_store_keeps_pods_on_no_files`.
