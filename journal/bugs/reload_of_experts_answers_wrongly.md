# A reloaded mixture of experts answered with scrambled weights

**Found by** a model that tested the shipped runtimes on a real vLLM.

**How it showed.** A small Mixtral gave the tokens of neither release.

**Cause.** vLLM packs the experts' weights only at its first load, and the hook reloaded any model.

**Fix.** A model is reloaded only if all its layers are of plain kinds, and hold nothing that is derived from weights. Any other server is replaced. See [the decision](../proving-what-vllm-loads.md).

**Test.** `test_a_server_is_replaced_just_where_a_reload_would_be_wrong` in `tests/system/vllm/test_what_is_loaded.py`.

**Cost.** Models with experts, quantisation, latent attention, convolutions or a draft model restart, also where a reload would have been right.

**Scripts.** `reload_of_experts_answers_wrongly`
