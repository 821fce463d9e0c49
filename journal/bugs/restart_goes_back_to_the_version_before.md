# A failing restart brought back the version before

**Found by** an independent test of replicas, by a model.

**How it showed.** Soon after a roll, a restart onto a broken runtime stopped all eight sound servers, and served the earlier version on the same runtime.

**Cause.** The crashes were held against a release that was still on probation.

**Fix.** A restart ends the probation. No deployment goes back while its good release serves from before a restart or an edit. See [the design](../restart-editions.md).

**Test.** `tests/unit/policy/scheduler/test_restarts.py`.
