# A clone that did not look virtual passed for a reboot

**Found by.** A model that read the code.

**How it showed.** Its starts were `failed` or `stopped` while the original might still run their servers.

**Cause.** The doubt needed evidence of a virtual machine, which a hidden hypervisor or a machine with no network card does not give.

**Fix.** Every start whose end is not on record after a boot is `lost`. Only the same boot id shows that the earlier agent was on this
kernel. Deployments treat such a loss as they do a failure, so they keep its GPUs for the replacement.

**Test.** `tests/unit/policy/scheduler/test_exact_clones.py`.

**Cost.** A power cut of a physical machine now gives `lost`. `may_still_run` is false for such a start, since nothing could ever make it so
later.
