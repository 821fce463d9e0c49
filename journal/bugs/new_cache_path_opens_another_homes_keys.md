# A cache path that did not exist yet opened another user's keys

**Found by** an independent test of this round's changes to servers, by a model.

**How it showed.** Under a root agent, a runtime named `/home/ml/.cache/vllm`, and its server read and overwrote the hub's token beside that.

**Cause.** The folders in which many programs keep keys were known only for the agent's own home.

**Fix.** They are guarded in every home that a named path leads through. The homes are not listed, since a machine may mount thousands.

**Test.** `test_none_of_another_user_comes_with_a_path_that_is_named` in `tests/contract/agent/test_secrets_in_home.py`.
