# `{gpu_devices}` told a container a GPU that it did not have

**Found by** an independent test of this round's changes to servers, by a model.

**How it showed.** A container on GPU 2 had one card, numbered 0, and was given `--device-ids 2`. No release had this.

**Cause.** `--gpus` was narrowed to the start's cards, but the placeholder kept the machine's numbers.

**Fix.** What the container reads has its own numbers. Options that the daemon reads, such as `--name`, keep the machine's, since two containers would otherwise get one name.

**Test.** `test_the_container_hears_its_own_numbers_for_its_gpus_and_the_daemon_the_machines` in `tests/contract/agent/test_containers.py`.
