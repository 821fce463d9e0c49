# An embedder was saved without its transformer's weights

**Found by.** An independent test of the clients, by a model.

**How it showed.** A sentence-transformers model with only its dense layer's weights was saved.

**Cause.** A module in the top folder was passed over.

**Fix.** It needs weights that lie in no other module's folder. Any form will do, such as `onnx/`.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.
