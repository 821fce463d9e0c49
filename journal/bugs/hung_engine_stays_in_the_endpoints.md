# A vLLM whose engine hung stayed among the endpoints

**Found by.** An independent test of the vLLM runtimes, by a model.

**How it showed.** Its engine was paused. No request was answered, and `/health` still said 200.

**Cause.** That route looks only at a flag in the API's process.

**Fix.** All three runtimes add a middleware. When the engine has given no output lately, a probe asks its workers a question. `/health` fails once neither has come for 4 s while the processes are idle or one is paused, or for five minutes while they work. So a long step or a compiler takes no replica out.

**Test.** `test_a_server_is_no_endpoint_while_its_engine_hangs`, under `make test-vllm`.

**Cost.** `vllm` and `vllm-group` now need `weightline_vllm.py` too. A group is unlisted while only another machine works on one long step.
