# Arriving versions voided a start's read

**Found by** a model that tested the agent. Script: `links_to_a_shared_file_starve_its_check`.

**How it showed.** A start stayed `queued` for as long as versions with the same base file kept arriving.

**Cause.** The agent's own hard link moved the file's stamp during the read, and the read was then taken for stale.

**Fix.** Each file remembers the changes of its stamp that the agent made under a lease, and stamps are compared through them.

**Test.** `test_versions_that_arrive_with_a_shared_file_do_not_void_its_read` in `tests/unit/policy/agent/test_background_reads.py`.

**Cost.** A link that ends in the same instant as the read still voids that one read.
