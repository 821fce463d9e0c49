# One model's code ran in another model's server

**Found by.** A model that read the admitted faults.

**How it showed.** A server of no team left a module in `~/.cache/huggingface/modules`, and the next imported it.

**Cause.** Only teams' servers were kept from the caches in the agent's `HOME`.

**Fix.** That folder is private to every server, unless the runtime names or exposes it. [The decision](../caches-stay-shared.md) says why
the other caches stay shared.

**Test.** `tests/contract/agent/test_lasting_changes.py`.

**Cost.** A server does not see modules that the machine has put there. Transformers copies them again from the model.
