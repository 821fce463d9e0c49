# A deployment that was made again loaded the deleted one's adapters

**Found by** an independent test of attachments, by a model.

**How it showed.** A deployment with 8,000 attachments was deleted and at once made again. The new one listed thousands of them, and loaded about 200.

**Cause.** Attachments are deleted over several steps, and only while no deployment had the name.

**Fix.** An attachment that was asked for before its deployment was made is void at once, for the scheduler and the API. Until the upgrade has finished there are no ids, so the new deployment is refused as `overloaded` while any remain.

**Test.** `test_it_gets_none_of_the_attachments` in `tests/unit/policy/scheduler/test_namesakes.py`.

**Cost.** Counting a deployment's attachments for its view takes time in proportion to them.

**Scripts.** `new_deployment_gets_the_deleted_ones_adapters`.
