# Keras' sharded weights were saved with a shard missing

**Found by** a model that tested the clients.

**How it showed.** `publish` saved `model.weights.json` with only two of the three `model_0000N.weights.h5` that it names.

**Cause.** Only `*.index*.json` counted as an index, and only with one file for each tensor.

**Fix.** `*.weights.json` counts too, and an entry may list several files.

**Tried and dropped.** Taking the shards' names for a series, on paper. Checkpoints that are named by their epoch look the same, so shards without their index still pass.

**Test.** The last in `tests/contract/publish/test_interrupted_saves.py`.

**Cost.** None.

**Scripts.** `keras_shard_missing_is_published`
