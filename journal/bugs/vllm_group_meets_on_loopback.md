# `vllm-group` could not start on machines whose own name is 127.0.1.1

**Found by.** An independent test of the vLLM runtimes, by a model.

**How it showed.** Gloo's members looked for each other on loopback, and the start failed.

**Cause.** Gloo goes by the machine's name unless `GLOO_SOCKET_IFNAME` is set. Only the test set that.

**Fix.** Each member names the interface of its agent's address to Gloo and NCCL, or else the one that leads to its peer. The example server does the like.

**Test.** `test_a_member_names_an_interface_that_its_peer_can_reach`. The tests of real groups no longer set the variable.

**Cost.** None.
