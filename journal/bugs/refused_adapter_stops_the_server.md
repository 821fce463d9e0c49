# An adapter that vLLM refused got the healthy server stopped

**Found by** a model that tested the shipped runtimes on a real vLLM.

**How it showed.** A minute after the refusal of a too wide adapter, the start failed because it still mapped the files.

**Cause.** vLLM registers an adapter before it finds that it does not fit.

**Fix.** The hook checks the shapes before vLLM registers anything, and removes the adapter after any later refusal.

**Test.** `test_an_adapter_is_applied_whole_and_to_its_own_requests_or_refused` in `tests/system/vllm/test_what_is_loaded.py`.

**Cost.** None.

**Scripts.** `refused_adapter_stops_the_server`
