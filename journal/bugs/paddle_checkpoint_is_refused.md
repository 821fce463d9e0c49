# A sound PaddlePaddle checkpoint was refused

**Found by** a model that tested the fix of `pieces_are_not_added_up.md`, which caused it.

**How it showed.** `0_0.distcp` was said to lack a `.metadata`, which Paddle never writes.

**Cause.** Every `.distcp` was taken for PyTorch's.

**Fix.** Only names like `__0_0.distcp` are.

**Test.** `test_each_part_of_a_distributed_checkpoint_needs_metadata` in `tests/contract/publish/test_layouts.py`.

**Cost.** Paddle's own metadata is not asked for.

**Scripts.** `paddle_checkpoint_is_refused`.
