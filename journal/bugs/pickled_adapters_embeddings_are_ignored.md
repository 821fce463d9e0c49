# A `.bin` adapter was attached without its retrained embeddings

**Found by.** An independent test of the vLLM runtimes, by a model.

**How it showed.** Its tokens were those of an adapter that lacks them.

**Cause.** The hook looked for saved embeddings only in `adapter_model.safetensors`.

**Fix.** It reads whichever of the three forms vLLM does.

**Test.** `test_an_adapter_is_applied_whole_and_to_its_own_requests_or_refused`, under `make test-vllm`.

**Cost.** None.
