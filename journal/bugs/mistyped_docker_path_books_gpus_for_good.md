# A mistyped path to `docker` kept its GPUs for good

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** The start stayed `stopping`, also after the runtime was corrected and the agent restarted.

**Cause.** The clean-up repeated the commands of the launch, which named the missing program.

**Fix.** The keeper notes that the program never ran, and then no daemon is asked. Where the launch's commands fail, the runtime's present ones are tried too, unless a container has run and the runtime now launches otherwise: another daemon could not speak for it.

**Test.** `test_a_client_that_cannot_be_run_fails_its_start_and_frees_its_gpus` and the next, in `tests/contract/agent/test_containers.py`.
