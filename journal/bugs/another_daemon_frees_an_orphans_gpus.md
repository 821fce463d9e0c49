# Another daemon could free the GPUs of a container whose keeper had gone

**Found by** an independent reading of this round's changes to servers, by a model.

**How it showed.** Only in a test: the container's daemon did not answer, the runtime named another by then, and the start ended.

**Cause.** Without its keeper's notes, the container counted as one that had never served, for which a corrected runtime may answer.

**Fix.** It counts as having served. The cost is that such a start then waits for the daemon that launched it, as in 0.9.0.

**Test.** `test_another_daemon_cannot_speak_for_a_container_whose_keeper_has_gone` in `tests/contract/agent/test_containers.py`.
