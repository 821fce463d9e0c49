# An adapter's folder with only an extra head, and settings with a stray comma, were saved

**Found by** an independent test of publishing, by a model.

**How it showed.** Both were saved as whole, and no loader could read them.

**Cause.** Any weights beside `adapter_config.json` counted as the adapter's. Invalid JSON counted only if it had one of four keys, which a tokenizer's settings lack.

**Fix.** The weights must be an adapter's by their name or their tensors, or a merged model's, and a LoRA's file must hold more than a head. Invalid JSON is a finding under every name that only these libraries use. Under a common name such as `config.json` it still needs one of their keys, of which more are known.

**Test.** `test_an_extra_head_is_no_adapter` and `test_settings_that_pythons_json_rejects_are_refused` in `tests/contract/publish/test_layouts.py`.

**Cost.** An adapter in PyTorch's format under a name of its own needs `--accept`.
