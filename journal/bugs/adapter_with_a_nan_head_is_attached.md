# An adapter whose classification head was NaN was attached

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** `attach --wait` succeeded, and every request for the adapter failed.

**Cause.** The hook checked only the low-rank tensors, and not a head that is saved whole.

**Fix.** It checks the head's weight and bias too.

**Test.** `test_an_adapter_whose_classification_head_is_not_finite_is_refused` in `tests/system/vllm/test_what_is_loaded.py`.

**Cost.** None.
