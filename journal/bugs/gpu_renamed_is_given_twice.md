# One GPU went to two servers under two names

**Found by** a model that followed up earlier leads. Script: `gpu_renamed_is_given_twice`.

**How it showed.** After the agent's list changed from numbers to UUIDs, a new server got a GPU that an earlier one had by its number.

**Cause.** Names were compared as text.

**Fix.** Names of different kinds count as the same GPU unless `nvidia-smi -L` says otherwise, and a beginning of a UUID counts as that UUID. Its numbers are believed only if all GPUs are of one model, or CUDA is told to use its order.

**Test.** `test_a_busy_gpu_is_not_given_under_another_name` in `tests/contract/agent/test_changing_machines.py`, with a stand-in for `nvidia-smi`.

**Cost.** Without an answer, nothing is launched on a GPU until the earlier servers have gone.
