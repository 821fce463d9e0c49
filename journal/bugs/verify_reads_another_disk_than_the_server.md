# `verify` passed a machine whose replica read wrong bytes from a former store

**Found by** an independent test of the core, by a model.

**How it showed.** The store was replaced by a sound copy of itself under a running replica, whose own files then rotted.

**Cause.** A server keeps the folder that it was launched on, and `verify` read only the store's.

**Fix.** `verify` and the scrub compare each server's mounts with the store, and read those that differ. A wrong file counts as damage to that version's copy.

**Test.** `tests/system/agent/test_replaced_store.py`.

**Cost.** Such damage also stops the machine's replicas on the store's sound copy. An unconfined server, or a daemon's container, has no mounts that the agent can see.
