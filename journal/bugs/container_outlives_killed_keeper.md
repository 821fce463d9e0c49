# A container outlived its pin

**Found by** a model that tried the limits that the journal admitted. Script: `container_outlives_killed_keeper`.

**How it showed.** A `docker run` server's keeper was killed while its agent was down. The next agent failed the start and never called `docker kill`, so the GPU was given again and the copy evicted under the container.

**Cause.** The clean-up commands lived only in the keeper's memory file.

**Fix.** The keeper writes them to `logs/ID.daemon` before the launch, and launches nothing if it cannot. The sync comes after the launch, so that it does not delay it beyond the last check. An agent that finds such a note with no keeper holds the start's pin and GPUs until the daemon has let go.

**Test.** `test_a_container_whose_keeper_was_killed_with_its_agent_keeps_its_gpu_until_it_is_gone` in `tests/contract/agent/test_what_servers_leave.py`.

**Cost.** A runtime with a daemon cannot start on a disk that takes no writes. Containers that 0.5.0 launched have no note.
