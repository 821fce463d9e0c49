# A reloading vLLM answered for the old version from the new weights

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** Callers that still asked a replica for `m:1` during its reload got the text of `m:2`. Others got a cut or empty text with status 200.

**Cause.** The hook drained only the requests that it saw at first. Later ones passed vLLM's check of the model's name, and were then aborted by the pause or run after it.

**Fix.** From the start of the drain, new requests wait ahead of vLLM until the weights and the name have both changed. If the reload fails they get 503. Changing the name first would have refused the old one, but still cut off those that ask by the deployment's name.

**Test.** `tests/unit/agent/test_vllm_reloads.py`.

**Cost.** A request that comes during the drain waits for the reload.
