# A `docker run` that named a path under the container's `/root` failed every start

**Found by** an independent test of this round's changes to servers, by a model.

**How it showed.** With `target=/root/model` or `-e CACHE=/root/.triton`, the start failed because the path did not exist on the machine. No release had this.

**Cause.** Once every home was guarded, the container's paths were judged as the machine's.

**Fix.** A daemon finds the machine's paths by itself, so for a runtime with one, such a path is only left out of the client's view. Telling the container's words from the machine's would not have helped a wrapper. A home that the agent cannot enter is left out too.

**Test.** `test_a_path_in_the_containers_home_is_not_judged_as_the_machines` in `tests/contract/agent/test_containers.py`, and `test_a_home_that_the_agent_cannot_enter_fails_no_container` in `test_secrets_in_home.py`.
