# An earlier checkpoint excused a model with no shards

**Found by.** An independent test of the clients, by a model.

**How it showed.** A trainer's folder with the final index, none of its shards and a `checkpoint-500/` was saved.

**Cause.** Weights in any subfolder counted as another form of the model.

**Fix.** A folder that is named like a checkpoint, or that holds the very same description, does not count. This holds for every layout that
can be excused.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.
