# The lab resumed a server that its keeper had paused

**Found by.** An independent test of the known issues, by a model.

**How it showed.** After `fault restart`, the server answered from a rotten block.

**Cause.** The lab sent SIGCONT to every process of the node.

**Fix.** It leaves out those that a keeper's notes say are paused, in `restart`, `resume` and `up` alike.

**Test.** `test_a_server_stands_still_once_its_agent_and_both_lockers_are_killed`.

**Cost.** None.
