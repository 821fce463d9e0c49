# A Pod's renamed GPUs counted against no quota, and a shared claim many times

**Found by.** A model that read the code.

**How it showed.** A Pod with `nvidia.com/a100` was charged nothing, and two Pods with one claim were charged for it twice.

**Cause.** Resources were known by a pattern, and claims only by their size.

**Fix.** The chart lists further resources. Counting everything under a vendor's prefix would charge for its network cards and for amounts
of GPU memory. A start names its claims by UID, and a team is charged for each once.

**Test.** `test_a_renamed_gpu_counts_once_it_is_listed`, and `test_pods_that_share_a_claim_are_charged_for_it_once_until_the_last_has_gone`.

**Cost.** An operator who renames GPUs must say so.
