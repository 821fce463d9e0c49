# A reloaded vLLM stayed listed with an adapter that it would refuse

**Found by.** An independent test of the vLLM runtimes, by a model.

**How it showed.** The adapter carried the old release's embeddings, and the new release had others.

**Cause.** Adapters were examined only when they were attached.

**Fix.** A reload compares each attached adapter's embeddings with the new ones. If any differ, the server is replaced, and its successor refuses that adapter.

**Test.** `test_no_server_keeps_an_adapter_through_a_reload_that_it_does_not_fit`, under `make test-vllm`.

**Cost.** None.
