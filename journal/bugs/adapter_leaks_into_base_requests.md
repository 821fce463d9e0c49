# An adapter of the embeddings changed the base model's answers

**Found by** a model that tested the shipped runtimes on a real vLLM.

**How it showed.** While a client used it, 20 of 20 requests for the base model got other tokens.

**Cause.** vLLM's CPU kernels take the slot -1 for the last one, and only one of the three was mended.

**Fix.** All three get zeros for tokens that have no adapter. An adapter under a name of the base model is refused too.

**Test.** `test_an_adapter_is_applied_whole_and_to_its_own_requests_or_refused` in `tests/system/vllm/test_what_is_loaded.py`.

**Cost.** One more copy of each kernel's input, on a CPU.

**Scripts.** `adapter_leaks_into_base_requests`
