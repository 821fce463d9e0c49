# A forked worker can neither pull nor publish once its parent has

**Found by** an independent test of the clients, by a model.

**Status.** Open.

**How it showed.** The worker was silent for a minute, and then said that the origin did not answer.

**Cause.** obstore starts one Tokio runtime for the life of a process. Its threads do not survive a fork, and it has no call that starts another.

**So far.** The worker is told the cause and the way out at once, and the manual names all three calls. A fix would run each transfer in a new process, and carry its progress and its calls to the catalog across.

**Test.** `test_a_forked_worker_pulls_after_its_parent_has_used_the_origin` in `tests/system/api/test_named_tokens.py` is expected to fail.

**Scripts.** `forked_worker_fails_after_its_parents_pull`
