# A held or paused server outside a deployment stayed frozen once its copy was found damaged

**Found by** an independent test of the known issues, by a model, as a lead.

**How it showed.** The start stayed `running`, and its reason said only that its answers might be wrong. It gave none, and kept its GPUs and the damaged copy.

**Cause.** A server is let go only by a read that finds the disk right, and only a deployment's replica was stopped for damage.

**Fix.** A server that is held or paused is stopped with the cause `copy_damaged`, as it already was for an attachment's copy.

**Test.** `test_a_server_that_could_never_go_on_is_stopped_once_its_copy_is_found_damaged` in `tests/unit/policy/agent/test_shielding.py`.

**Cost.** None.
