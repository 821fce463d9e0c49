# A server could read a replaced credentials folder for good

**Found by** an independent test of the known issues, by a model.

**How it showed.** The agent's directory lay in an exposed folder, and its credentials folder was replaced by a copy. A server that kept each folder open, as a file watcher does, read the agent's key ten seconds later.

**Cause.** What the nodes keep was hidden by a mount, which the keeper made again after a replacement. A descriptor that was opened in between led beneath that mount for ever.

**Fix.** What the nodes keep is now a secret like any other: no folder above it is shown whole, so a replacement has no path. The covers and the keeper's watch over them have gone. [The allow list](../allow-list.md) had twice rejected this rule for what it breaks, and found no other. Both times the leak was thought to last a second.

**Test.** `test_nothing_that_takes_a_hidden_name_is_ever_in_view` in `tests/contract/agent/test_secrets.py` now runs for root too, and the two tests there that were expected to fail pass.

**Cost.** A server can no longer make files directly in a folder above the store, the runtimes file or a local cluster. A runtime that names such a file is refused, and told which of the two to move. Existing folders there stay writable.
