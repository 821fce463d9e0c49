# A pipeline's sharded state was neither checked nor divided

**Found by** an independent test of publishing, by a model.

**How it showed.** A state without its second stage was saved.

**Cause.** The reader knew only the names for tensor parallelism.

**Fix.** It reads a grid of stages and ranks. The layers' numbers show a lost last stage.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.
