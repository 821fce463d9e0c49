# A namesake cut a deleted deployment's drain short

**Found by** an independent test of the scheduler, by a model.

**How it showed.** A server that was draining for 20 s ended at once when a new deployment of the same name, with no drain, was deleted.

**Cause.** The drain period was looked up by name.

**Fix.** A [disowned](new_deployment_waits_for_the_deleted_ones_drain.md) replica keeps the period with which its drain began.

**Test.** `test_it_neither_waits_for_the_drains_nor_shortens_them` in `tests/unit/policy/scheduler/test_namesakes.py`.

**Cost.** None.

**Scripts.** `namesake_cuts_a_deleted_deployments_drain`.
