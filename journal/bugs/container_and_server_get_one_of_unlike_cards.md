# A container and a plain server got the same card

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** With stand-ins for unlike cards, the starts of GPUs 0 and 1 both ran on the first.

**Cause.** Under `--gpus N`, CUDA put the fastest card first, while Docker went by the bus.

**Fix.** Every number is `nvidia-smi`'s.

**Test.** `test_so_are_all_others_since_docker_and_the_devices_go_by_them` in `tests/contract/agent/test_gpu_names.py`.
