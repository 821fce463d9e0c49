# A relaunched prestarted replica answered with no weights

**Found by** a model that tested servers and their hooks.

**How it showed.** Its server ended while the catalog was away, and 90 of 480 answers then came from a process with no weights.

**Cause.** Such a relaunch was refused only if `on_load` is a POST, although a process may open its port early with either kind of hook.

**Fix.** No process is prestarted on a port that routers hold.

**Test.** `test_no_process_is_prestarted_on_a_port_that_routers_hold` in `tests/contract/agent/test_hooks.py`.

**Cost.** A `vllm-live` server that ends while the catalog is away stays down until it is back.

**Scripts.** `relaunched_prestart_answers_without_weights`
