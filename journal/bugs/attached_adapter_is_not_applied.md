# An adapter was `attached` and had no effect

**Found by** a model that tested the shipped runtimes on a real vLLM.

**How it showed.** Its tensors were named for another wrapper of the model, and its name got the base model's tokens.

**Cause.** vLLM skips modules that it does not find, and pads tensors that are too small.

**Fix.** Each worker first reads the adapter with vLLM's loader. It is refused unless every module has a layer, its shapes fit, its values are finite, and any embeddings that are saved with it are the model's. Of experts, only the names and the model's width are checked.

**Test.** `test_an_adapter_is_applied_whole_and_to_its_own_requests_or_refused` in `tests/system/vllm/test_what_is_loaded.py`.

**Cost.** An adapter is read twice.

**Scripts.** `attached_adapter_is_not_applied`
