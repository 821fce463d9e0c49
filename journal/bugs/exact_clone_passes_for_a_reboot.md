# An exact clone failed a start whose server still answered

**Found by** an independent test of earlier leads, by a model. Script: `exact_clone_passes_for_a_reboot`.

**How it showed.** A virtual machine was cut off, and a clone booted with its address, board and cards. Its start became `failed` while the original's server answered.

**Cause.** Such a clone says just what a reboot would, and was believed.

**Fix.** The machine is let in, but a start that its agent has no record of ends as `lost`, with the cause `reboot_unproven`. See [the decision](../reboot-or-clone.md).

**Test.** `tests/unit/policy/scheduler/test_exact_clones.py`.

**Cost.** After a virtual machine's crash its starts are `lost`, where they were `failed`. A hypervisor that hides itself, or a machine that shows no network card, is still believed.
