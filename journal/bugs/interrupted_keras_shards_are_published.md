# Keras' sharded save, stopped by Ctrl-C, was saved with its first few shards

**Found by** a model that tested publishing.

**How it showed.** `save_weights(..., max_shard_size=...)` got Ctrl-C. The folder did not load, `publish` saved it, and the version's name was taken.

**Cause.** Keras rewrites its index whenever it closes a shard, and Python closes the open shard at exit. So the index is sound and names every shard but the last. In the first shard there is no index, and an interrupt in its own write leaves it empty. Only the presence of the named shards was checked.

**Fix.** The shard that follows the last one that the index names is a gap, and so is a lone `_00000.weights.h5` without an index. `--allow-incomplete` lifts both.

**Tried and dropped.** Refusing every shard that the index does not name, on paper: whole checkpoints such as `model_00050.weights.h5` have the same names.

**Test.** `test_an_interrupted_sharded_save_of_keras_is_refused` in `tests/contract/publish/test_layouts.py`.

**Cost.** A shard that is left over from an earlier, larger save, or a lone whole checkpoint numbered 00000, is refused until it is deleted, excluded or allowed. Not seen: an interrupt between the index's write and the next shard's creation.

**Scripts.** `interrupted_keras_shards_are_published`
