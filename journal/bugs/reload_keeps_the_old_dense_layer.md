# A reloaded embedder kept its old Dense layer

**Found by** a model that tested the shipped runtimes on a real vLLM.

**How it showed.** Its vector had the cosine 0.05 with that of a fresh server.

**Cause.** The hook let any safetensors or PyTorch file change, but vLLM reloads only the model's own.

**Fix.** Only those files and a trainer's state may differ. Each weight is also spoilt before the reload, and the server is replaced if one stays so. See [the decision](../proving-what-vllm-loads.md).

**Test.** `test_a_server_is_replaced_just_where_a_reload_would_be_wrong` in `tests/system/vllm/test_what_is_loaded.py`.

**Cost.** Other files of weights are hashed in each reload.

**Scripts.** `reload_keeps_the_old_dense_layer`
