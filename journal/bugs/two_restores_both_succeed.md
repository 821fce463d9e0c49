# Two restores at once both reported success

**Found by** a model that tested the operator's tools.

**How it showed.** Two backups went to two controllers in the same second. Both commands exited 0, and only one backup was restored.

**Cause.** The replicas follow one order, but each command took any new generation for its own.

**Fix.** A restore succeeds only if its controller began the open generation from its backup. The other gets a 409.

**Test.** `tests/contract/catalog/test_operations.py`.

**Cost.** None. An `accept-loss` beside a restore still reports success once the catalog opens, whichever of the two opened it.

**Scripts.** `two_restores_both_succeed`
