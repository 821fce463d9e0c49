# After a boot, no server could use CUDA

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** With stand-ins, every start failed until a CUDA program had run on the host.

**Cause.** The driver makes `/dev/nvidia-uvm` through a set-user-ID program at first use, which a confined server cannot do.

**Fix.** The agent runs `nvidia-smi` and `nvidia-modprobe` at its start, and before a launch on a GPU if devices are missing.

**Test.** `test_a_launch_makes_the_devices_that_a_boot_leaves_out_and_numbers_its_cards_from_zero` in `tests/contract/agent/test_own_cards.py`.
