# A restore without the origin started retired versions

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The controller's folder was put back from its copy while the origin was away. After the restore a retired version started, and a deleted deployment served again for good.

**Cause.** Nothing recorded that the list of lasting facts might be an old copy's.

**Fix.** If the restoring controller has no catalog and cannot read the origin, the catalog opens with `awaits_facts`. Servers are adopted, but nothing is started, reloaded or attached until a recovery has repeated the facts. Asking the machines was rejected: they know only of their own copies, and no retirement waits for them, so their silence proves nothing.

**Test.** `test_nothing_starts_until_the_origin_has_said_what_was_retired_or_deleted` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** After such a restore, starts get 429 and lost replicas are not replaced until the origin is back.
